// Every peer's sessions, and the decision to get a new one. It does no I/O. Any thread may call.
//
// A datagram names its key, so several sessions can be open at once. Each side seals with the newest that
// the other is known to have. That one rule covers simultaneous dials, renewal and restarts. All of a peer's
// sessions are with one of its nodes, the incumbent.
#pragma once

#include <functional>
#include <mutex>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "base/random.h"
#include "net/greeting.h"
#include "net/session.h"

namespace tallyrun::net {

class Keyring {
 public:
  // A key is renewed long before AES-GCM's safe limit. Only a peer that cannot be dialled meets the second.
  static constexpr std::uint64_t kRenewAfterDatagrams = 1U << 26;
  static constexpr std::uint64_t kDatagramsMax = 1'000'000'000;
  static constexpr Duration kRenewAfter = 1h;
  // How long a session outlives its successor's first use, or its peer's change of identity.
  static constexpr Duration kGrace = 30s;
  // A peer's keys are not doubted while it was heard more lately than this.
  static constexpr Duration kDoubtAfter = 3s;
  // Nor for a while after an exchange, which doubles until the peer is heard. New keys are no cure for a
  // firewall, and a burden to a peer that is overloaded.
  static constexpr Duration kTrustMin = 15s, kTrustMax = 8min;
  // When many hosts stall at once, many doubt each other. So exchanges made in doubt have a budget, which
  // comes to a hundred a second in the whole network.
  static constexpr Duration kDoubtCostPerMember = 10ms, kDoubtCredit = 30s;
  static constexpr Duration kDialPauseMin = 100ms;
  static constexpr Duration kDialPauseMax = 2s;

  // `dial` must not block or call back. It is called again for a peer only after dial_ended.
  Keyring(MemberId self, std::function<void(MemberId)> dial, std::uint64_t seed);

  // The roster's news.
  void admit(MemberId peer);
  void dismiss(MemberId peer);
  void identity_changed(MemberId peer, Instant now);
  // The next exchange may end otherwise than the last, as one side has a newer roster.
  void end_trust(MemberId peer);

  // For so long a peer's incumbent must be silent before another of its nodes gets keys.
  void set_lease(Duration lease);
  Duration lease();
  // That incumbent is restarting.
  void reserve_place(MemberId peer, Instant now);
  bool is_place_reserved(MemberId peer, Instant now);
  // That incumbent's release cannot follow the roster.
  void open_place(MemberId peer, Instant now);
  // A node that stands by has no sessions. So it dials whenever it has something to send.
  void set_candidacy(Candidacy candidacy);
  Candidacy candidacy();

  // Null if there is no session yet; one has been asked for then. It reads the session's count, so only the
  // thread that runs the protocol may call it.
  std::shared_ptr<Session> for_sealing(MemberId peer, Instant now);
  // Asks for a session likewise.
  bool has_keys(MemberId peer, Instant now);
  std::shared_ptr<Session> for_opening(MemberId peer, std::uint8_t key_number, Instant now);
  // A fresh, authentic datagram came.
  void heard(const Session& session, Instant now);
  // The peer answers on no route.
  void doubt(MemberId peer, Instant now);

  // False if a session has come in since the dial was asked for, or the budget for doubts is spent.
  bool still_wanted(MemberId peer, Instant now);
  // The two sides draw from different halves, so that simultaneous dials cannot collide.
  std::uint8_t unused_key_number(MemberId peer);
  // The session opens datagrams at once, and seals them once it is confirmed that the peer has it too.
  void add(std::shared_ptr<Session> session, Instant now);
  // The incumbent, if the session is with another node and that must still wait.
  std::optional<Rival> rival_of(const Session& session, Instant now);
  // Its node becomes the incumbent. True if it was not.
  bool confirm(const Session& session);
  void remove(const Session& session);
  // The peer has turned this node away for so long.
  void postpone(MemberId peer, Duration wait, Instant now);
  // The dial has cost the peer an exchange, whether or not that ended in time.
  void charge(MemberId peer, Instant now);
  void dial_ended(MemberId peer, bool succeeded, Instant now);

 private:
  struct Held {
    std::shared_ptr<Session> session;
    std::uint8_t key_number = 0;  // the session's, which is seldom in the cache
    Instant added_at;
    Instant renew_at;
    Instant expires_at = kNever;
    bool confirmed = false;
    std::optional<HostId> host;  // once the exchange has ended
  };
  struct Peer {
    bool member = false;
    absl::InlinedVector<Held, 2> sessions;  // oldest first
    Incumbent incumbent;
    Endpoint incumbent_at;
    Instant heard_at = kLongAgo;
    Instant trusted_until = kLongAgo;
    Duration trust = kTrustMin;
    bool wanted = false;
    bool only_doubted = false;  // it has keys that may be good
    bool dialling = false;
    Instant dial_not_before = kLongAgo, turned_away_until = kLongAgo;
    Duration dial_pause = kDialPauseMin;
  };

  Peer& entry(MemberId id);
  Peer* find(MemberId id);
  std::shared_ptr<Session> newest_session(MemberId id, Instant now);
  void want(MemberId id, Peer& peer, Instant now, bool only_doubted = false);

  const MemberId self_;
  const std::function<void(MemberId)> dial_;
  std::mutex mutex_;
  Random random_;
  std::vector<Peer> peers_;
  Instant doubts_paid_until_ = kLongAgo;
  Duration lease_{};
  Candidacy candidacy_;
};

}  // namespace tallyrun::net
