// Serves other members' requests, each member in turn, from the stores and from what is still arriving.
#pragma once

#include <deque>
#include <map>

#include "multicast/assembly/reassembler.h"
#include "multicast/origin/send_window.h"

namespace tallyrun::multicast {

class RepairServer {
 public:
  RepairServer(const Context& context, const Reassembler& reassembler, Outbox& outbox, Conduct& conduct)
      : context_{context}, outbox_{outbox}, conduct_{conduct}, reassembler_{reassembler} {}

  // To be asked before anything is done for a request.
  bool admits_request(MemberId from, Instant now);
  void on_request(MemberId from, const Request& request, Instant now);
  // Answers through a forwarder too, with stored bytes or not at all.
  void on_forwarded_request(MemberId from, const Request& request, Instant now);
  // Answers "busy": the bytes are coming another way.
  void put_off(MemberId from, const Request& request);
  void on_read(std::uint64_t id, Slice bytes, Instant now);

  // Muted members fetch whole streams, and can wait. The others are missing a datagram now.
  enum class For { kAnyone, kUnmuted };
  bool has_train(For whom = For::kAnyone) const { return next_turn(whom) != turns_.end(); }
  // Of those whose answers wait.
  std::size_t muted_clients() const;
  Train next_train(For whom = For::kAnyone);
  std::size_t memory() const { return bytes_; }

 private:
  // What an answer costs besides its bytes. It also bounds the number of tiny requests.
  static constexpr std::size_t kAnswerBytes = 256;

  struct Answer {
    Leg leg = Leg::kRepair;
    MemberId origin{};
    Piece piece;
  };
  struct Client {
    std::deque<Answer> answers;
    std::size_t bytes = 0;  // being read, or waiting to be sent
    Instant flooded_at = kLongAgo;
    Instant read_at = kLongAgo;  // when one of its reads of the replicas last ended
    int refusals = 0;            // less two for each request that was served
  };
  struct Reading {
    MemberId client{};
    MemberId origin{};
    Range range;
    Instant asked_at;
    bool is_forwarded = false;
  };

  std::deque<MemberId>::const_iterator next_turn(For whom) const;
  std::size_t room_for(MemberId client);
  void serve(MemberId client, const Request& request, std::size_t bytes_max, Instant now);
  // Returns how far it has answered.
  Offset serve_unverified(MemberId client, MemberId origin, Range range);
  void read(const Reading& reading);
  void abandon_stalled_reads(Instant now);
  bool would_hang(MemberId origin) const;
  void answer(MemberId to, Answer answer);
  void answer_by_forwarder(MemberId to, Chunk rest);
  void account(MemberId client, std::ptrdiff_t bytes);

  const Context& context_;
  Outbox& outbox_;
  Conduct& conduct_;
  const Reassembler& reassembler_;
  std::map<MemberId, Client> clients_;
  std::deque<MemberId> turns_;  // the clients that have answers waiting
  std::map<std::uint64_t, Reading> readings_;
  std::map<std::uint64_t, MemberId> abandoned_;  // the streams of reads that have still not ended
  Instant search_at_ = kLongAgo;                 // for stalled reads, among what may be thousands
  std::uint64_t next_read_ = 0;
  std::size_t bytes_ = 0;
  SharedQuota requests_;
};

}  // namespace tallyrun::multicast
