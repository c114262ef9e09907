// Opens the datagrams of one shard of the peers, drops repeats, sorts the rest by sender, and splices their
// chunks. It does no I/O. Nothing else touches those peers' replay windows.
#pragma once

#include "absl/container/inlined_vector.h"
#include "multicast/wire/splicer.h"
#include "net/counters.h"
#include "net/keyring.h"
#include "net/udp_socket.h"

namespace tallyrun::net {

// Fresh, authentic datagrams. Each peer's are in the order of their arrival.
struct Opened {
  struct Datagram {
    Slice plaintext;
    Instant arrived_at;
    std::uint32_t counter = 0;
    int missed = 0;  // as in Arrival
  };
  // Datagrams with the same key.
  struct Run {
    std::shared_ptr<Session> session;
    Endpoint source;               // of the first
    std::uint32_t data_flags = 0;  // the counters' bits, but for those of path messages
    absl::InlinedVector<std::variant<Datagram, multicast::Burst>, 2> items;
  };

  std::vector<Run> runs;
  std::size_t bytes = 0;  // of memory
};

class Opener {
 public:
  struct Surroundings {
    MemberId self{};
    Keyring& keyring;
    Counters& counters;
    std::function<void(MemberId named, Instant now)> on_unreadable;
  };
  struct Shard {
    std::size_t index = 0, count = 1;
    std::size_t idle_bytes_max = 0;  // of buffers
  };

  // For all peers, on the thread that runs the protocol. Plaintexts last only as long as their messages.
  explicit Opener(const Surroundings& surroundings);
  Opener(const Surroundings& surroundings, const Shard& shard);

  // It overwrites the message.
  void open(const Message& message);
  std::size_t bytes() const { return opened_.bytes; }
  Opened take();

 private:
  // Peers' datagrams arrive mingled. So each peer keeps its expanded key, and its run stays open: the
  // protocol handles a run's chunks as one.
  struct Lane {
    multicast::Splicer splicer;
    Cipher cipher;
    std::size_t run = SIZE_MAX;
  };

  Lane& lane_of(MemberId peer) { return lanes_[index_of(peer) % lanes_.size()]; }
  bool open(SealHeader header, ByteView sealed, const Message& message);
  Opened::Run* open_run(const Lane& lane, SealHeader header);
  void keep(Lane& lane, SealHeader header, const Arrival& arrival);
  void end_burst(Lane& lane);
  void leave_message();

  const Surroundings& surroundings_;
  const Shard shard_;
  const bool is_shard_ = false;
  BufferPool pool_{shard_.idle_bytes_max};
  std::vector<Lane> lanes_;
  Lane* lane_in_message_ = nullptr;  // whose splicer points into the message that is being opened
  Opened opened_;
};

}  // namespace tallyrun::net
