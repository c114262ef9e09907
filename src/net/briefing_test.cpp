#include "net/briefing.h"

#include <gmock/gmock.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <csignal>
#include <future>

#include "base/known_issue.h"
#include "ledger/governance.h"
#include "ledger/roster_chain.h"
#include "ledger/roster_codec.h"
#include "ledger/test_votes.h"
#include "net/free_ports.h"
#include "net/handshake.h"
#include "net/transport.h"

namespace tallyrun::net {
namespace {

using ledger::Roster;
using Shared = std::shared_ptr<const Roster>;

ledger::SigningKey key_of(std::string_view name) {
  return ledger::SigningKey{ledger::sha256(as_bytes(name))};
}

Shared signed_by(std::string_view signer, Roster roster) {
  roster.sign(key_of(signer));
  roster.sign(key_of("member"));
  if (roster.parent.roster)
    roster.commit =
        endorse(*roster.parent.roster, roster.digest(), [](const auto& it) { return key_of(it.name); });
  return std::make_shared<const Roster>(std::move(roster));
}

Shared founded(std::uint16_t port = 1) {
  Roster first{.governance = ledger::with_default_quorums({{"governor", key_of("governor").public_key()}})};
  first.members = {{.name = "member",
                    .address = "127.0.0.1:" + std::to_string(port),
                    .keys = {key_of("member").public_key()}}};
  return signed_by("governor", std::move(first));
}

Shared child(const Shared& parent, Duration retention = 1h, std::string_view signer = "governor") {
  Roster next = ledger::child_of(parent);
  next.retention = retention;
  return signed_by(signer, std::move(next));
}

Shared briefed(const Shared& listener, const Shared& dialler) {
  const Bytes briefing = briefing_for(encode_standing(*listener), *dialler);
  return briefing.empty() ? nullptr : newer_roster_in(ByteView{briefing}.subspan(kLengthBytes), listener);
}

TEST(Briefing, CarriesALongChainInParts) {
  Shared listener = founded(), dialler = listener;
  while (dialler->version < 1000) dialler = child(dialler);
  int briefings = 0;
  for (; const Shared newer = briefed(listener, dialler); ++briefings) listener = newer;
  EXPECT_EQ(listener->digest(), dialler->digest());
  EXPECT_GT(briefings, 1);
}

Shared with_a_decision(const Shared& roster) {
  Roster next = *roster;
  const Bytes text{static_cast<std::uint8_t>(roster->decisions.size())};
  next.decisions.push_back({text, endorse(*roster, ledger::digest_of_decision(roster->network, text),
                                          [](const auto& it) { return key_of(it.name); })});
  return std::make_shared<const Roster>(std::move(next));
}

TEST(Briefing, BringsTheDecisionsThatTheListenersRosterHasGainedSince) {
  const Shared early = with_a_decision(child(founded())), late = with_a_decision(early);
  for (const Shared& dialler : {late, child(late), with_a_decision(child(child(late)))}) {
    const Shared newer = briefed(early, dialler);
    ASSERT_NE(newer, nullptr);
    EXPECT_EQ(position_of(*newer), position_of(*dialler));
    EXPECT_EQ(briefed(newer, dialler), nullptr);
  }
  EXPECT_EQ(briefed(late, early), nullptr);
}

TEST(Briefing, BringsNothingThatIsUnsignedOlderOrInConflict) {
  const Shared first = founded(), second = child(first);
  EXPECT_NE(briefed(first, second), nullptr);
  EXPECT_EQ(briefed(first, child(first, 1h, "stranger")), nullptr);
  EXPECT_EQ(briefed(second, first), nullptr);
  EXPECT_EQ(briefed(second, child(child(first, 2h))), nullptr);
}

TEST(Briefing, BringsNeitherAProposalNorALastResortThatNobodyHasConfirmed) {
  const Shared first = founded();
  for (const std::uint64_t version : {2, 3}) {
    Roster next = ledger::child_of(first);
    next.version = version;
    next.sign(key_of("governor"));
    EXPECT_EQ(newer_roster_in(encode_step(next), first), nullptr);
  }
}

TEST(Briefing, TellsAStrangerNeitherTheRosterNorWhetherItHasChanged) {
  const Shared roster = child(founded());
  const Bytes one = encode_standing(*roster), other = encode_standing(*roster);
  EXPECT_FALSE(std::ranges::equal(ByteView{one}.subspan(kSaltBytes), ByteView{other}.subspan(kSaltBytes)));
  EXPECT_TRUE(briefing_for(one, *roster).empty());
}

TEST(Briefing, OfAnyLengthTakesLittleMemory) { EXPECT_EQ(decode_length(Bytes(kLengthBytes, 0xff)), 0); }

class Listener : public testing::Test {
 protected:
  Listener() { std::signal(SIGPIPE, SIG_IGN); }

  absl::Status brief_as_a_stranger(const Shared& roster) {
    absl::Status outcome;
    asio::io_context loop;
    asio::ip::tcp::socket socket{loop};
    socket.connect({asio::ip::address_v4::loopback(), port});
    std::make_shared<Handshake>(
        std::move(socket), std::make_shared<TlsContext>(roster, key_of("stranger")),
        Handshake::Observer{.on_ended = [&](const absl::Status& it) { outcome = it; }})
        ->brief(MemberId{0}, roster);
    loop.run();
    return outcome;
  }
  void expect_it_to_take(const Shared& roster) {
    std::future<Shared> newer = taken.get_future();
    ASSERT_EQ(newer.wait_for(60s), std::future_status::ready);
    EXPECT_EQ(newer.get()->digest(), roster->digest());
  }
  // One step of several records, and of more than a short briefing has.
  Shared long_step(std::string_view signer) const {
    Roster next = ledger::child_of(first);
    for (std::uint32_t id = 0; id < 1000; ++id)
      next.members[0].producers.push_back({ledger::ProducerId{id}, "p", key_of("p").public_key(), 2});
    return signed_by(signer, std::move(next));
  }

  const std::uint16_t port = find_free_ports(1)->front();
  const Shared first = founded(port);
  std::promise<Shared> taken;
  std::once_flag taking;
  const Transport::Settings settings{
      .complain = [](std::string_view, const std::string&) {},
      .held_keys =
          [] {
            return std::vector{key_of("member"), key_of("next")};
          },
      .on_briefed =
          [&](Shared newer) { std::call_once(taking, [&] { taken.set_value(std::move(newer)); }); }};
  const std::unique_ptr<Transport> listener = Transport::open(settings, first, key_of("member")).value();
};

TEST_F(Listener, TakesABriefingFromAStrangerWhoGetsNoKeys) {
  const Shared next = long_step("governor");
  ASSERT_EQ(brief_as_a_stranger(next), absl::OkStatus());
  expect_it_to_take(next);
  EXPECT_EQ(listener->counters().handshakes_completed, 0);
}

TEST_F(Listener, TakesAShortBriefingThoughAnotherCallerHasJustHadItsTurn) {
  const Shared junk = long_step("stranger"), next = child(first);
  ASSERT_EQ(brief_as_a_stranger(junk), absl::OkStatus());
  ASSERT_EQ(brief_as_a_stranger(next), absl::OkStatus());
  expect_it_to_take(next);
}

TEST_F(Listener, ParsesNoHelloThatNamesHundredsOfAuthorities) {
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context{SSL_CTX_new(TLS_client_method()),
                                                                  SSL_CTX_free};
  STACK_OF(X509_NAME)* const names = sk_X509_NAME_new_null();
  for (int count = 0; count < 500; ++count) sk_X509_NAME_push(names, X509_NAME_new());
  SSL_CTX_set0_CA_list(context.get(), names);
  const std::unique_ptr<SSL, decltype(&SSL_free)> ssl{SSL_new(context.get()), SSL_free};
  BIO* const socket = BIO_new_connect(("127.0.0.1:" + std::to_string(port)).c_str());
  SSL_set_bio(ssl.get(), socket, socket);
  ASSERT_NE(SSL_connect(ssl.get()), 1);
  // Only after parsing would it have found that the hello names no network.
  EXPECT_EQ(ERR_GET_REASON(ERR_peek_error()), SSL_R_SSLV3_ALERT_ILLEGAL_PARAMETER);
  ERR_clear_error();
}

// The listener is the member's node at its first address.
class Standby : public Listener {
 protected:
  Standby() { listener->set_candidacy({Posture::kStandingBy}); }

  std::unique_ptr<Transport> start(const Shared& roster, MemberId member, std::string_view key) const {
    const Transport::Settings its{.self = member, .listen = elsewhere, .complain = settings.complain};
    return Transport::open(its, roster, key_of(key)).value();
  }

  const std::string elsewhere = "127.0.0.1:" + std::to_string(find_free_ports(1)->front());
};

TEST_F(Standby, IsBriefedByItsMembersOtherNode) {
  Roster next = ledger::child_of(first);
  next.members[0].other_addresses = {elsewhere};
  const Shared newer = signed_by("governor", std::move(next));
  const auto other_node = start(newer, MemberId{0}, "member");
  expect_it_to_take(newer);
}

class CallingStandby : public Standby {
 protected:
  void expect_it_to_take_from_its_peer(const Shared& newer, std::string_view peers_key) {
    ASSERT_NE(briefed(common, newer), nullptr);
    const auto peer = start(newer, MemberId{1}, peers_key);
    listener->set_roster(common, key_of("member"));
    const Train train{MemberId{1}, Slice::adopt(std::string{"hello"}), 1000};
    const std::jthread calling{[&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(10ms))
        listener->send({&train, 1}, std::chrono::steady_clock::now());
    }};
    expect_it_to_take(newer);
  }

  const Shared common = [this] {
    Roster next = ledger::child_of(first);
    next.members[0].other_addresses = {"127.0.0.2:1"};
    next.members.push_back(
        {.id = MemberId{1}, .name = "peer", .address = elsewhere, .keys = {key_of("peer").public_key()}});
    return signed_by("governor", std::move(next));
  }();
};

TEST_F(CallingStandby, IsBriefedByItsPeer) { expect_it_to_take_from_its_peer(child(common, 2h), "peer"); }

TEST_F(CallingStandby, IsBriefedByAPeerWhoseNewKeyItRefuses) {
  Roster rotated = ledger::child_of(common);
  rotated.members[1].keys = {key_of("its next").public_key(), key_of("peer").public_key()};
  rotated.sign(key_of("peer"));
  expect_it_to_take_from_its_peer(signed_by("governor", std::move(rotated)), "its next");
}

using KnownIssueOfAStrandedStandby = CallingStandby;

TEST_F(KnownIssueOfAStrandedStandby, IsBriefedByAPeerThatHasMoved) {
  Roster moved = ledger::child_of(common);
  moved.members[1].address = "127.0.0.1:" + std::to_string(find_free_ports(1)->front());
  const Shared newer = signed_by("governor", std::move(moved));
  ASSERT_NE(briefed(common, newer), nullptr);
  listener->set_roster(common, key_of("member"));
  const auto peer =
      Transport::open({.self = MemberId{1}, .complain = settings.complain}, newer, key_of("peer")).value();
  const bool is_briefed = taken.get_future().wait_for(6s) == std::future_status::ready;
  EXPECTED_TO_FAIL(EXPECT_TRUE(is_briefed));
}

// Its roster's key is retired in a later one, and gives way to `successor`.
class OutdatedListener : public Listener {
 protected:
  Shared retired_for(std::string_view successor) const {
    Roster rotated = ledger::child_of(first);
    rotated.members[0].keys = {key_of(successor).public_key()};
    rotated.members[0].retired_keys = {{key_of("member").public_key(), {}}};
    Roster later = ledger::child_of(signed_by("governor", std::move(rotated)));
    later.sign(key_of("governor"));
    later.commit =
        endorse(*later.parent.roster, later.digest(), [&](const auto&) { return key_of(successor); });
    return std::make_shared<const Roster>(std::move(later));
  }
  bool is_ever_briefed(const Shared& roster) {
    for (int attempt = 0; attempt < 200; ++attempt) {
      if (brief_as_a_stranger(roster).ok()) return true;
    }
    return false;
  }
};

TEST_F(OutdatedListener, IsBriefedUnderItsNextKey) {
  const Shared newest = retired_for("next");
  ASSERT_TRUE(is_ever_briefed(newest));
  expect_it_to_take(newest);
}

TEST_F(OutdatedListener, ReadsNoRosterWithOnlyTheRetiredKey) {
  EXPECT_FALSE(is_ever_briefed(retired_for("a key that the thief lacks")));
}

}  // namespace
}  // namespace tallyrun::net
