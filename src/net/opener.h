// Opens the datagrams of one shard of the peers, drops repeats, and sorts the rest by sender. It does no I/O.
// Nothing else touches those peers' replay windows.
#pragma once

#include "absl/container/inlined_vector.h"
#include "net/arena.h"
#include "net/counters.h"
#include "net/keyring.h"
#include "net/udp_socket.h"

namespace tallyrun::net {

// Fresh, authentic datagrams. Each peer's are in the order of their arrival.
struct Opened {
  struct Datagram {
    ByteView plaintext;
    Instant arrived_at;
    std::uint32_t counter = 0;
    int missed = 0;  // as in Arrival
  };
  // Datagrams with the same key and storage.
  struct Run {
    std::shared_ptr<Session> session;
    Endpoint source;  // of the first
    Slice storage;    // empty if they were opened in place
    bool may_be_kept = false;
    absl::InlinedVector<Datagram, 2> datagrams;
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
    std::size_t lent_bytes_max = 0;
  };

  // For all peers, and in place. That suits a few datagrams at a time.
  explicit Opener(const Surroundings& surroundings);
  Opener(const Surroundings& surroundings, const Shard& shard);

  // Opening in place overwrites the message.
  void open(const Message& message);
  std::size_t bytes() const { return opened_.bytes; }
  Opened take();

 private:
  // Peers' datagrams arrive mingled. So each peer keeps its expanded key, and its run stays open: the
  // protocol handles a run's chunks as one.
  struct Lane {
    Cipher cipher;
    std::size_t run = SIZE_MAX;
  };

  bool open(const SealHeader& header, ByteView sealed, const Message& message);
  Opened::Run* open_run(const Lane& lane, const SealHeader& header);

  const Surroundings& surroundings_;
  const Shard shard_;
  std::optional<Arena> arena_;
  std::vector<Lane> lanes_;
  Opened opened_;
};

}  // namespace tallyrun::net
