// Every peer's sessions, and the decision to get a new one. It does no I/O. Any thread may call.
//
// A datagram names its key, so several sessions can be open at once. Each side seals with the newest that
// the other is known to have. That one rule covers simultaneous dials, renewal and restarts.
#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "base/random.h"
#include "net/session.h"

namespace tallyrun::net {

class Keyring {
 public:
  // A key is renewed long before AES-GCM's safe limit. Only a peer that cannot be dialled meets the second.
  static constexpr std::uint64_t kRenewAfterDatagrams = 1U << 26;
  static constexpr std::uint64_t kDatagramsMax = 1U << 30;
  static constexpr Duration kRenewAfter = 1h;
  // How long a session outlives its successor's first use, or its peer's change of identity.
  static constexpr Duration kGrace = 30s;
  // Unreadable datagrams in a peer's name are ignored while readable ones came more lately than this.
  static constexpr Duration kDoubtAfter = 3s;
  // A peer has fallen silent once it has been sent to so often, and for so long, without a word from it.
  static constexpr std::uint64_t kSilentAfterSendings = 16;
  static constexpr Duration kSilentAfter = 15s;
  static constexpr Duration kDialPauseMin = 100ms;
  static constexpr Duration kDialPauseMax = 2s;

  // `dial` must not block or call back. It is called again for a peer only after dial_ended.
  Keyring(MemberId self, std::function<void(MemberId)> dial, std::uint64_t seed);

  // The roster's news.
  void admit(MemberId peer);
  void dismiss(MemberId peer);
  void address_changed(MemberId peer);
  void identity_changed(MemberId peer, Instant now);
  // Some earlier roster lacks this node's address, so a peer that starts with that one cannot call here.
  // From now on, a peer that falls silent is dialled until an exchange succeeds.
  void may_be_unknown();
  // Where the peer's name leads now. A session that sends elsewhere is renewed.
  void located(MemberId peer, const std::vector<Endpoint>& endpoints);

  // Null if there is no session yet; one has been asked for then.
  std::shared_ptr<Session> for_sealing(MemberId peer, Instant now);
  std::shared_ptr<Session> for_opening(MemberId peer, std::uint8_t key_number, Instant now);
  // A fresh, authentic datagram came.
  void heard(const Session& session, Instant now);
  // A datagram in the peer's name could not be opened: it may be using a key from before our restart.
  void doubt(MemberId peer, Instant now);

  // False if a session has come in since the dial was asked for.
  bool still_wanted(MemberId peer);
  // The two sides draw from different halves, so that simultaneous dials cannot collide.
  std::uint8_t unused_key_number(MemberId peer);
  // The session opens datagrams at once, and seals them once it is confirmed that the peer has it too.
  void add(std::shared_ptr<Session> session, Instant now);
  void confirm(const Session& session);
  void dial_ended(MemberId peer, bool succeeded, Instant now);

 private:
  struct Held {
    std::shared_ptr<Session> session;
    Instant added_at;
    Instant renew_at;
    Instant expires_at = kNever;
    bool confirmed = false;
  };
  // What has been sent since a peer was last heard.
  struct Unanswered {
    Instant since = kNever;
    std::uint64_t sendings = 0;
  };
  struct Peer {
    bool member = false;
    std::vector<Held> sessions;  // oldest first
    Instant trusted_until = kLongAgo;
    std::optional<Unanswered> unanswered;  // none, if it has not been heard since the last exchange
    bool wanted = false;
    bool dialling = false;
    Instant dial_not_before = kLongAgo;
    Duration dial_pause = kDialPauseMin;
  };

  Peer& entry(MemberId id);
  Peer* find(MemberId id);
  bool has_fallen_silent(Peer& peer, Instant now) const;
  void want(MemberId id, Peer& peer, Instant now);

  const MemberId self_;
  const std::function<void(MemberId)> dial_;
  std::mutex mutex_;
  Random random_;
  std::vector<Peer> peers_;
  bool may_be_unknown_ = false;
};

}  // namespace tallyrun::net
