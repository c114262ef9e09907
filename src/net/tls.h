// Mutual TLS 1.3 between members. A member's identity is its Ed25519 key in the roster; the self-signed
// certificate only carries that key, so names, dates and authorities play no part.
#pragma once

#include "ledger/roster.h"
#include "net/session.h"

struct ssl_st;
struct ssl_ctx_st;

namespace tallyrun::net {

// Who we are and whom we accept, under one version of the roster.
class TlsContext {
 public:
  TlsContext(std::shared_ptr<const ledger::Roster> roster, const ledger::SigningKey& key);
  TlsContext(const TlsContext&) = delete;

  const ledger::Roster& roster() const { return *roster_; }
  const ledger::PublicKey& key() const { return key_; }
  // The same roster, but another identity.
  std::shared_ptr<const TlsContext> with(const ledger::SigningKey& key) const {
    return std::make_shared<const TlsContext>(roster_, key);
  }

 private:
  friend class TlsConnection;

  const std::shared_ptr<const ledger::Roster> roster_;
  const ledger::PublicKey key_;
  // Stands for the network, in the first message. Whoever lacks it costs us no public-key operation.
  const std::string server_name_;
  const std::unique_ptr<ssl_ctx_st, void (*)(ssl_ctx_st*)> context_;
};

// TLS on a connected, non-blocking socket that the caller owns. Repeat a step while it wants something.
class TlsConnection {
 public:
  enum class Step { kDone, kWantsRead, kWantsWrite, kFailed };
  // In a briefing the server accepts a stranger, and the client any key of the member that is not retired.
  enum class Purpose { kKeys, kBriefing };

  // With `dialled` it is the client and accepts only that member; without, the server and accepts any, for
  // the purpose that the client names.
  TlsConnection(std::shared_ptr<const TlsContext> context, int descriptor, std::optional<MemberId> dialled,
                Purpose purpose = Purpose::kKeys);
  TlsConnection(const TlsConnection&) = delete;

  // Before a server negotiates: should the client come to brief it, it shows that identity instead.
  void be_briefed_as(std::shared_ptr<const TlsContext> other) { briefed_as_ = std::move(other); }

  Step negotiate();
  Step write(ByteView bytes);
  // Fills `room`, which shrinks as it does.
  Step read(std::span<std::uint8_t>& room);

  // Whether the client has shown that it knows the network's id.
  bool named_network() const { return named_network_; }
  // After a failed step.
  const std::string& failure() const { return failure_; }
  // Whether that is because the two sides' rosters differ about a key.
  bool rosters_differ() const { return rosters_differ_; }
  // By the member that was dialled.
  bool is_key_refused() const { return is_key_refused_ && dialled_; }

  // After negotiate.
  Purpose purpose() const { return purpose_; }
  // These two are only for an exchange of keys.
  const ledger::Member& peer() const { return *peer_; }
  std::shared_ptr<Session> export_session(std::uint8_t key_number, const Endpoint& endpoint) const;

 private:
  friend class TlsContext;
  struct Callbacks;
  Step step_for(int result);

  const std::shared_ptr<const TlsContext> context_;
  std::shared_ptr<const TlsContext> briefed_as_;
  const std::optional<MemberId> dialled_;
  const std::unique_ptr<ssl_st, void (*)(ssl_st*)> ssl_;
  const ledger::Member* peer_ = nullptr;
  Purpose purpose_;
  std::uint64_t bytes_read_ = 0;  // of plain text
  bool named_network_ = false;
  bool rosters_differ_ = false;
  bool is_key_refused_ = false;
  std::string failure_;
};

}  // namespace tallyrun::net
