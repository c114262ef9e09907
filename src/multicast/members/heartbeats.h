// Tells every member, once a period, how this node stands, and hears how they do.
#pragma once

#include <functional>

#include "multicast/members/control_router.h"
#include "multicast/members/lull.h"

namespace tallyrun::multicast {

// As short as a hundredth of the smallest link allows.
Duration heartbeat_period(std::size_t members, Rate link_smallest);

class Heartbeats {
 public:
  // Fills in the fields that differ by addressee.
  using Compose = std::function<void(const Peer& addressee, Heartbeat& heartbeat, Instant now)>;

  Heartbeats(const Context& context, ControlRouter& router, Outbox& outbox, Random& random, Compose compose,
             Instant now);
  void on_group();

  void write_notes_with(NoteWriter writer) { write_note_ = std::move(writer); }
  // For news that should not wait for its turn.
  void hurry(MemberId peer) { urgent_.add(peer); }
  void hurry_all();
  enum class News { kStale, kFresh, kRestarted };
  News on_heartbeat(MemberId author, const Heartbeat& heartbeat, bool direct, Instant now);

  void poll(Instant now);
  Instant next_deadline() const { return std::min(round_due_, urgent_.next_deadline()); }

  // By its own word, in the last run that was heard.
  std::optional<Version> version_of(MemberId member) const;
  // The highest that both speak, as their key exchange finds too. Most pairs of a large network never have
  // one.
  WireVersion wire_version_with(MemberId member) const;

 private:
  struct RunLeft {
    std::uint32_t run = 0;
    std::uint64_t serial_heard = 0;
  };
  struct Correspondent {
    std::optional<Version> version;
    bool wants_version = true;  // ours
    std::uint64_t serial_sent = 0;
    std::optional<std::uint32_t> run;
    std::uint64_t serial_heard = 0;
    bool heard_directly = false;  // in this run
    // If its last heartbeat was stale: the last serial that counted in the run of that heartbeat.
    std::uint64_t serial_awaited = 0;
    std::vector<RunLeft> runs_before;
    Lull lull;
    bool awaits_next = true;  // our last was urgent and may be lost, or told of no lull

    // Nothing, if that run is new to us.
    std::optional<std::uint64_t> serial_heard_in(std::uint32_t wanted) const;
  };

  bool is_stale(const Peer& author, const Heartbeat& heartbeat, bool direct, Instant now) const;
  void on_new_run(MemberId author, const Heartbeat& heartbeat);
  bool is_spared(MemberId to, Instant now);
  void knock_again(MemberId to, Instant now);
  void send(MemberId to, bool urgent, Instant now);

  const Context& context_;
  ControlRouter& router_;
  Outbox& outbox_;
  Compose compose_;
  NoteWriter write_note_ = [](MemberId) { return Bytes{}; };
  std::uint32_t run_;
  std::vector<Correspondent> correspondents_;
  std::size_t turn_ = 0;
  Instant round_due_;
  UrgentQueue urgent_;
};

}  // namespace tallyrun::multicast
