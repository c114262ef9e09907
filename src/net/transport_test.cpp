#include "net/transport.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <asio/ip/tcp.hpp>
#include <asio/write.hpp>
#include <csignal>
#include <future>
#include <list>
#include <thread>

#include "base/random.h"
#include "net/echo_ration.h"
#include "net/free_ports.h"
#include "net/key_exchange.h"
#include "net/names.h"
#include "net/probe.h"
#include "net/udp_socket.h"

namespace tallyrun::net {
namespace {

using testing::HasSubstr;

constexpr std::size_t kDatagramBytes = 1449;

Instant now() { return std::chrono::steady_clock::now(); }

bool eventually(const std::function<bool()>& holds) {
  for (const Instant end = now() + 2min; !holds(); std::this_thread::sleep_for(2ms)) {
    if (now() > end) return false;
  }
  return true;
}

// Three members on loopback. The parameter is the number of threads.
class TransportTest : public testing::TestWithParam<std::size_t> {
 protected:
  TransportTest() : ports_{*find_free_ports(4)} {
    std::signal(SIGPIPE, SIG_IGN);
    for (std::size_t i = 0; i < 3; ++i) {
      keys_.push_back(ledger::SigningKey::generate());
      roster_.members.push_back({.id = member_at(i),
                                 .name = fmt::format("node{}", i),
                                 .address = fmt::format("127.0.0.1:{}", ports_[i]),
                                 .keys = {keys_[i].public_key()}});
    }
  }

  std::shared_ptr<const ledger::Roster> roster() const { return std::make_shared<ledger::Roster>(roster_); }

  absl::StatusOr<std::unique_ptr<Transport>> open(std::size_t member) {
    const Complain complain = [this](std::string_view, const std::string& detail) {
      const std::lock_guard lock{mutex_};
      complaints_ += detail + "\n";
    };
    return Transport::open(
        {.self = member_at(member),
         .listen = listen_[member],
         .resources = {.threads = GetParam()},
         .wake = [] {},
         .complain = complain,
         .on_verdict =
             [complain](MemberId, const Verdict& verdict) {
               if (verdict.refuses_key) return complain("", "key refused");
               complain("", verdict.rival ? "turned away for " + *verdict.rival : "welcome");
             },
         .on_turned_away = [complain](MemberId, Candidacy) { complain("", "a standby waits"); },
         .resolver = resolver_},
        roster(), keys_[member]);
  }
  void start(std::size_t member) {
    nodes_[member] = nullptr;
    nodes_[member] = open(member).value();
  }

  void send(std::size_t from, std::size_t to, std::string text, Instant at = now()) {
    const Train train{member_at(to), Slice::adopt(std::move(text)), kDatagramBytes};
    nodes_[from]->send({&train, 1}, at);
  }
  // Appends what has arrived.
  void receive(std::size_t member, std::string& text) {
    turn(member);
    text += std::exchange(unread_[member], {});
  }
  // What a node's loop does when it has nothing to say.
  void turn(std::size_t member) {
    nodes_[member]->receive([&](const Arrival& arrival) { unread_[member] += as_text(arrival.datagram); },
                            [](const multicast::Burst&) { ADD_FAILURE() << "no text is a chunk"; });
    nodes_[member]->send({}, now());
  }
  bool reaches(std::size_t from, std::size_t to) {
    const std::string word = fmt::format("<{}>", ++words_);
    std::string heard;
    return eventually([&] {
      send(from, to, word);
      turn(from);
      receive(to, heard);
      return heard.find(word) != heard.npos;
    });
  }
  bool complains_of(std::size_t from, std::size_t to, std::string_view words) {
    return eventually([&] {
      send(from, to, "hello");
      const std::lock_guard lock{mutex_};
      return complaints_.find(words) != complaints_.npos;
    });
  }
  // As member 0 gets it, without a transport of its own.
  std::shared_ptr<Session> session_with(std::size_t member, std::uint8_t key_number) {
    return exchange_keys({roster(), keys_[0]}, member_at(member), endpoint(member), key_number).value();
  }
  // Member 0 probes member 1.
  ProbeResult probe_from_first(const std::shared_ptr<const ledger::Roster>& its_roster) {
    std::atomic<bool> done = false;
    ProbeResult result;
    std::jthread prober{[&] {
      result = probe({its_roster, keys_[0]}, MemberId{1}, 1500).at(0), done = true;
    }};
    std::string heard;
    EXPECT_TRUE(eventually([&] { return receive(1, heard), done.load(); }));
    prober.join();
    EXPECT_EQ(heard.find('\0'), heard.npos);
    return result;
  }
  Endpoint endpoint(std::size_t member) const { return {asio::ip::address_v4::loopback(), ports_[member]}; }

  std::vector<std::uint16_t> ports_;
  std::vector<ledger::SigningKey> keys_;
  ledger::Roster roster_{.network = ledger::new_network_id()};
  Names::Resolve resolver_ = resolve;
  std::array<std::string, 3> listen_, unread_;
  int words_ = 0;
  std::mutex mutex_;
  std::string complaints_;
  std::array<std::unique_ptr<Transport>, 3> nodes_;
};

INSTANTIATE_TEST_SUITE_P(Threads, TransportTest, testing::Values(0, 3));

TEST_P(TransportTest, KeepsEachPeersOrderWhileThreadsAreAdded) {
  start(0), start(1), start(2);
  ASSERT_TRUE(reaches(0, 1) && reaches(0, 2));
  std::string sent;
  std::array<std::string, 3> heard;
  for (std::size_t number = 0; number < 100; ++number) {
    if (number % 40 == 39) {
      const std::size_t threads = GetParam() + number / 40 + 1;
      for (const auto& node : nodes_) node->set_resources({.threads = threads});
    }
    const std::string word = fmt::format("[{}]", number);
    sent += word;
    for (const std::size_t peer : {1, 2}) send(0, peer, word);
    receive(1, heard[1]);
  }
  for (const std::size_t peer : {1, 2}) {
    EXPECT_TRUE(eventually([&] { return receive(peer, heard[peer]), heard[peer].ends_with(sent); }))
        << heard[peer];
  }
}

// A caller that does not read counts as behind, and gets threads. They have little to do, and end.
TEST_P(TransportTest, KeepsEachPeersOrderWhileThreadsComeAndGo) {
  start(0), start(1), start(2);
  nodes_[0]->set_resources({.threads = 4, .threads_follow_load = true});
  ASSERT_TRUE(reaches(0, 1) && reaches(2, 0));
  std::string sent;
  for (const bool wants_threads : {true, false, true}) {
    ASSERT_TRUE(eventually([&] {
      const std::string word = fmt::format("[{}]", sent.size());
      sent += word;
      send(0, 1, word), send(2, 0, word);
      turn(1), turn(2);
      if (!wants_threads) turn(0);
      return (nodes_[0]->descriptor() < 0) == wants_threads;
    }));
  }
  for (const std::size_t member : {0, 1}) {
    std::string heard;
    EXPECT_TRUE(eventually([&] { return receive(member, heard), heard.ends_with(sent); })) << heard;
  }
}

TEST_P(TransportTest, CarriesTheChunksOfTrainsThatAreOnlyLaidOut) {
  start(0), start(1), start(2);
  ASSERT_TRUE(reaches(0, 1) && reaches(0, 2));
  Random random{1};
  Bytes stream(150'000);
  for (std::uint8_t& byte : stream) byte = random.next();
  std::vector<Train> trains;
  for (Offset offset = 0; offset < stream.size(); offset += 50'000) {
    multicast::TrainBuilder builder{kDatagramBytes};
    builder.add_all({multicast::Leg::kFanOut, {}, offset, ByteView{stream}.subspan(offset, 50'000)});
    const LazyBytes datagrams = builder.finish();
    for (const std::size_t peer : {1, 2}) trains.push_back({member_at(peer), datagrams, kDatagramBytes});
  }
  nodes_[0]->send(trains, now());

  for (const std::size_t peer : {1, 2}) {
    Bytes heard;
    const auto on_burst = [&](const multicast::Burst& burst) {
      for (const multicast::ChunkRun& run : burst.runs) Writer{heard}.bytes(run.bytes.view());
    };
    const auto on_datagram = [&](const Arrival& arrival) {
      EXPECT_TRUE(GetParam() == 0 || !multicast::Splicer::takes(arrival.datagram));
      multicast::Splicer splicer;
      splicer.add(arrival);
      on_burst(splicer.finish());
    };
    ASSERT_TRUE(eventually(
        [&] { return nodes_[peer]->receive(on_datagram, on_burst), heard.size() >= stream.size(); }));
    EXPECT_TRUE(heard == stream);
  }
}

TEST_P(TransportTest, CarriesTrainsWholeAndInOrderAcrossRenewals) {
  start(0), start(1);
  ASSERT_TRUE(reaches(0, 1));
  std::string sent, heard;
  send(0, 1, "begin");
  ASSERT_TRUE(eventually([&] { return receive(1, heard), heard.ends_with("begin"); }));
  heard.clear();

  Random random{1};
  for (int round = 0; nodes_[0]->counters().handshakes_completed < 5; ++round) {
    for (int train = 0; train < 4; ++train) {
      std::string text(1 + random.below(100 * kDatagramBytes), 0);
      for (char& letter : text) letter = static_cast<char>(random.next() | 0x10);  // no chunk
      sent += text;
      send(0, 1, text, now() + round * Keyring::kRenewAfter);
    }
    ASSERT_TRUE(eventually([&] { return receive(1, heard), heard.size() >= sent.size(); }));
  }
  EXPECT_TRUE(heard == sent);
}

TEST_P(TransportTest, SurvivesSimultaneousDials) {
  for (int round = 0; round < 20; ++round) {
    start(0), start(1);
    send(0, 1, "now"), send(1, 0, "now");
    ASSERT_TRUE(reaches(0, 1) && reaches(1, 0));
  }
}

TEST_P(TransportTest, ReachesARestartedPeerThatHasNothingToSay) {
  start(0), start(1);
  ASSERT_TRUE(reaches(0, 1));
  start(1);
  EXPECT_TRUE(reaches(0, 1));
  start(0);
  EXPECT_TRUE(reaches(0, 1) && reaches(1, 0));
}

TEST_P(TransportTest, UsesNamesAndIpv6) {
  roster_.members[1].address = fmt::format("localhost:{}", ports_[1]);
  EXPECT_EQ(datagram_overhead(roster_), 71U);
  start(0), start(1);
  EXPECT_TRUE(reaches(0, 1) && reaches(1, 0));
  start(1);
  EXPECT_TRUE(reaches(1, 0) && reaches(0, 1));

  if (!UdpSocket::bind({asio::ip::address_v6::loopback(), 0}, 1).ok()) GTEST_SKIP() << "no IPv6 here";
  roster_.members[2].address = fmt::format("[::1]:{}", ports_[2]);
  start(0), start(2);
  EXPECT_TRUE(reaches(0, 2) && reaches(2, 0));
}

// Both sides hold a good session, and member 1 can open all that it gets.
TEST_P(TransportTest, FollowsANameThatMovesOnlyAfterItsMemberHasCalled) {
  roster_.members[0].address = fmt::format("moving.test:{}", ports_[0]);
  const auto has_moved = std::make_shared<std::atomic<bool>>(false);
  resolver_ = [has_moved, before = endpoint(3), after = endpoint(0)](std::string_view) {
    return std::vector{*has_moved ? after : before};
  };
  start(0), start(1);
  ASSERT_TRUE(reaches(0, 1));
  *has_moved = true;
  EXPECT_TRUE(reaches(1, 0));
}

TEST_P(TransportTest, ExchangesKeysWhileAnotherMembersNameServerIsSilent) {
  start(1);
  roster_.members[1].address = "fast.test:1";
  roster_.members[2].address = "silent.test:1";
  std::promise<void> test_ends;
  const auto silent_look_ups = std::make_shared<std::atomic<int>>(0);
  resolver_ = [silent_look_ups, answer = endpoint(1),
               ended = test_ends.get_future().share()](std::string_view address) -> Names::Found {
    if (address.starts_with("fast")) return std::vector{answer};
    ++*silent_look_ups;
    ended.wait();
    return absl::NotFoundError("no answer");
  };
  start(0);
  ASSERT_TRUE(eventually([&] { return send(0, 2, "hello"), *silent_look_ups > 0; }));
  EXPECT_TRUE(reaches(0, 1));
  send(0, 2, "hello");
  EXPECT_TRUE(reaches(1, 0));
  EXPECT_EQ(*silent_look_ups, 1);
}

TEST_P(TransportTest, KeepsAnAddressWhileItsNameDoesNotResolve) {
  roster_.members[0].address = fmt::format("fickle.test:{}", ports_[0]);
  const auto resolves = std::make_shared<std::atomic<bool>>(true);
  resolver_ = [resolves, answer = endpoint(0)](std::string_view) -> Names::Found {
    if (!*resolves) return absl::NotFoundError("no such name");
    return std::vector{answer};
  };
  start(0), start(1);
  ASSERT_TRUE(reaches(1, 0));
  *resolves = false;
  start(0);
  EXPECT_TRUE(reaches(0, 1) && reaches(1, 0));
}

TEST_P(TransportTest, AnswersAMemberWhoseNameHasNeverResolvedWhereItCalledFrom) {
  start(0);
  roster_.members[0].address = fmt::format("unknown.test:{}", ports_[0]);
  resolver_ = [](std::string_view) -> Names::Found { return absl::NotFoundError("no such name"); };
  start(1);
  EXPECT_TRUE(reaches(0, 1) && reaches(1, 0));
}

TEST_P(TransportTest, FindsAMemberThatHasGoneToItsOtherAddress) {
  roster_.members[0].address = fmt::format("both.test:{}", ports_[0]);
  const Endpoint other{asio::ip::make_address("127.0.0.2"), ports_[0]};
  resolver_ = [both = std::vector{endpoint(0), other}](std::string_view) { return both; };
  start(1);
  for (const Endpoint& present : {endpoint(0), other}) {
    listen_[0] = to_string(present);
    start(0);
    ASSERT_TRUE(reaches(1, 0));
    EXPECT_EQ(nodes_[1]->paths().at(MemberId{0}).address, listen_[0]);
  }
  EXPECT_EQ(nodes_[1]->counters().paths_changed, 1U);
}

TEST_P(TransportTest, TalksWithASecondNodeOfAMemberOnlyOnceTheFirstHasBeenSilentForALease) {
  roster_.members[0].other_addresses = {to_string(endpoint(3))};
  start(0), start(1);
  nodes_[1]->set_lease(1h);
  ASSERT_TRUE(reaches(0, 1));
  std::unique_ptr<Transport> other = std::move(nodes_[0]);
  listen_[0] = to_string(endpoint(3));
  start(0);
  EXPECT_TRUE(complains_of(0, 1, "turned away for " + to_string(endpoint(0))));
  std::swap(nodes_[0], other);
  ASSERT_TRUE(reaches(0, 1) && reaches(1, 0));
  EXPECT_EQ(other->counters().handshakes_completed, 0U);

  std::swap(nodes_[0], other);
  nodes_[1]->set_lease(1ms);
  ASSERT_TRUE(reaches(0, 1) && reaches(1, 0));
  EXPECT_EQ(nodes_[1]->paths().at(MemberId{0}).address, listen_[0]);
}

TEST_P(TransportTest, WelcomesASecondNodeOnceTheFirstHasAnsweredNothingForALease) {
  roster_.members[0].other_addresses = {to_string(endpoint(3))};
  start(0), start(1);
  nodes_[1]->set_lease(3s);
  ASSERT_TRUE(reaches(0, 1));
  const std::unique_ptr<Transport> deaf = std::move(nodes_[0]);
  listen_[0] = to_string(endpoint(3));
  start(0);
  EXPECT_TRUE(eventually([&] {
    const Train train{MemberId{1}, Slice::adopt(std::string{"hello"}), kDatagramBytes};
    deaf->send({&train, 1}, now());
    send(0, 1, "hello"), send(1, 0, "hello"), turn(1);
    return nodes_[0]->counters().handshakes_completed > 0;
  }));
}

TEST_P(TransportTest, TurnsASecondNodeAwayWhileTheFirstRestartsAndSaysThatItWaits) {
  roster_.members[0].other_addresses = {to_string(endpoint(3))};
  start(0), start(1);
  ASSERT_TRUE(reaches(0, 1));
  nodes_[1]->set_lease(1ms);
  nodes_[1]->reserve_place(MemberId{0}, now() + 1h);
  listen_[0] = to_string(endpoint(3));
  start(0);
  EXPECT_TRUE(complains_of(0, 1, "turned away for " + to_string(endpoint(0))));
  EXPECT_TRUE(complains_of(0, 1, "a standby waits"));
}

TEST_P(TransportTest, TellsItsNodeThatAPeerRefusesItsKey) {
  start(0);
  roster_.members[0].keys = {ledger::SigningKey::generate().public_key()};
  start(1);
  EXPECT_TRUE(complains_of(0, 1, "key refused"));
}

TEST_P(TransportTest, DialsPastANodeThatStandsBy) {
  roster_.members[0].other_addresses = {to_string(endpoint(3))};
  start(0), start(1);
  nodes_[0]->set_candidacy({Posture::kStandingBy});
  EXPECT_TRUE(complains_of(0, 1, "welcome"));
  const std::unique_ptr<Transport> standby = std::move(nodes_[0]);
  listen_[0] = to_string(endpoint(3));
  start(0);
  EXPECT_TRUE(reaches(1, 0));
  EXPECT_EQ(standby->counters().handshakes_completed, 0U);
}

TEST_P(TransportTest, LetsNoThiefKeepAMembersNewKeyOut) {
  roster_.members[0].other_addresses = {to_string(endpoint(3))};
  start(0), start(1);
  nodes_[1]->set_lease(1h);
  ASSERT_TRUE(reaches(0, 1));
  keys_[0] = ledger::SigningKey::generate();
  roster_.members[0].keys = {keys_[0].public_key()};
  nodes_[1]->set_roster(roster(), keys_[1]);
  listen_[0] = to_string(endpoint(3));
  start(0);
  EXPECT_TRUE(reaches(0, 1) && reaches(1, 0));
}

TEST_P(TransportTest, DialsFromTheAddressThatItListensOn) {
  listen_[0] = fmt::format("127.0.0.2:{}", ports_[0]);
  asio::io_context loop;
  asio::ip::tcp::acceptor peer{loop, {endpoint(1).address(), ports_[1]}};
  start(0);
  send(0, 1, "hello");
  EXPECT_EQ(peer.accept().remote_endpoint().address().to_string(), "127.0.0.2");
}

TEST_P(TransportTest, SendsOnlyChallengesWhereANameLeadsButItsMemberIsNot) {
  const Endpoint elsewhere{asio::ip::make_address("127.0.0.2"), ports_[3]};
  const auto bystander = UdpSocket::bind(elsewhere, 1 << 20).value();
  roster_.members[0].address = fmt::format("astray.test:{}", ports_[0]);
  resolver_ = [elsewhere](std::string_view) { return std::vector{elsewhere}; };
  listen_[0] = to_string(endpoint(0));
  start(0), start(1);
  ASSERT_TRUE(reaches(0, 1));
  Inbox inbox;
  std::vector<std::size_t> sizes;
  ASSERT_TRUE(eventually([&] {
    send(0, 1, "more, please"), turn(1), send(1, 0, std::string(1000, 'x'));
    bystander->receive(inbox);
    for (const Message& message : inbox.messages()) sizes.push_back(message.bytes.size());
    return sizes.size() > 3;
  }));
  EXPECT_THAT(sizes, testing::Each(sizeof(PathMessage) + kSealBytes));
}

TEST_P(TransportTest, ForgeriesCauseNoDialWhileThePeerIsHeard) {
  start(0), start(1);
  ASSERT_TRUE(reaches(0, 1));
  const auto stranger = UdpSocket::bind(endpoint(3), 1 << 20).value();
  const Bytes forgery(100);  // in member 0's name
  for (std::uint64_t count = 1; count <= 20; ++count) {
    stranger->send(std::vector{Message{endpoint(1), forgery, forgery.size()}});
    ASSERT_TRUE(
        eventually([&] { return reaches(0, 1) && nodes_[1]->counters().datagrams_unreadable == count; }));
  }
  EXPECT_EQ(nodes_[1]->counters().handshakes_completed, 1U);
}

TEST_P(TransportTest, RefusesAKeyThatIsNotInTheRoster) {
  start(0);
  keys_[1] = ledger::SigningKey::generate();
  roster_.members[1].keys = {keys_[1].public_key()};
  start(1);
  EXPECT_TRUE(complains_of(1, 0, "its roster does not have this member's key"));
  EXPECT_TRUE(complains_of(0, 1, "its key is not in the roster"));
  EXPECT_EQ(nodes_[0]->counters().handshakes_completed, 0U);

  nodes_[0]->set_roster(roster(), keys_[0]);
  EXPECT_TRUE(reaches(1, 0) && reaches(0, 1));
}

TEST_P(TransportTest, RefusesAnotherNetworkAndTheWrongMember) {
  start(1);
  std::swap(roster_.members[1].address, roster_.members[2].address);
  start(0);
  EXPECT_TRUE(complains_of(0, 2, "node1 answers there"));
  roster_.network = ledger::new_network_id();
  start(0);
  EXPECT_TRUE(complains_of(0, 2, "it belongs to another network"));
}

TEST_P(TransportTest, FollowsANewAddressAndStopsHearingAMemberThatIsNotListed) {
  start(0), start(1);
  ASSERT_TRUE(reaches(0, 1));
  roster_.members[1].address = fmt::format("127.0.0.1:{}", ports_[3]);
  start(1);
  nodes_[0]->set_roster(roster(), keys_[0]);
  ASSERT_TRUE(reaches(0, 1) && reaches(1, 0));

  roster_.members.erase(roster_.members.begin() + 1);
  nodes_[0]->set_roster(roster(), keys_[0]);
  std::string heard;
  const std::uint64_t before = nodes_[0]->counters().datagrams_unreadable;
  EXPECT_TRUE(eventually([&] {
    send(1, 0, "still here"), receive(0, heard);
    return nodes_[0]->counters().datagrams_unreadable > before;
  }));
}

TEST_P(TransportTest, ExchangesKeysWithARemovedMemberUntilItsStreamIsTrimmed) {
  start(1);
  roster_.former_members.push_back(roster_.members[1]);
  roster_.members.erase(roster_.members.begin() + 1);
  start(0);
  EXPECT_TRUE(reaches(1, 0) && reaches(0, 1));

  roster_.former_members[0].end = ledger::StreamEnd{.trimmed = true};
  start(0), start(1);
  EXPECT_TRUE(complains_of(1, 0, "its key is not in the roster"));
}

TEST_P(TransportTest, ExchangesKeysWithAMemberThatTheLastRosterRemovesAndTrimsAtOnce) {
  start(1);
  roster_.parent.roster = roster();
  roster_.former_members.push_back(roster_.members[1]);
  roster_.former_members[0].end = ledger::StreamEnd{.trimmed = true};
  roster_.members.erase(roster_.members.begin() + 1);
  start(0);
  EXPECT_TRUE(reaches(1, 0) && reaches(0, 1));
}

TEST_P(TransportTest, HearsAReplayedDatagramOnce) {
  start(0), start(1);
  ASSERT_TRUE(reaches(0, 1));
  // Member 2 is told that member 0 lives at the tap.
  const auto tap = UdpSocket::bind(endpoint(3), 1 << 20).value();
  roster_.members[0].address = to_string(endpoint(3));
  start(2);
  ASSERT_TRUE(reaches(0, 2));
  send(2, 0, "pay once");
  Inbox inbox;
  Message copy;
  ASSERT_TRUE(eventually([&] {
    tap->receive(inbox);
    for (const Message& message : inbox.messages()) {
      if (!(read_seal_header(message.bytes)->counter & kPathMessage)) copy = message;
    }
    return !copy.bytes.empty();
  }));

  copy.peer = endpoint(0);
  tap->send(std::vector(3, copy));
  std::string heard;
  EXPECT_TRUE(eventually([&] { return receive(0, heard), nodes_[0]->counters().datagrams_replayed == 2; }));
  EXPECT_EQ(heard, "pay once");
}

TEST_P(TransportTest, LetsMembersInWhileStrangersHoldEveryPlace) {
  start(0);
  asio::io_context loop;
  std::list<asio::ip::tcp::socket> strangers;
  for (std::size_t i = 0; i < 2 * KeyExchange::kCallersMax; ++i) {
    strangers.emplace_back(loop).connect({endpoint(0).address(), ports_[0]});
    strangers.back().send(asio::buffer("\x16\x03", 2));
  }
  ASSERT_TRUE(
      eventually([&] { return nodes_[0]->counters().handshakes_refused >= KeyExchange::kCallersMax; }));
  start(1);
  EXPECT_TRUE(reaches(1, 0));
  EXPECT_EQ(nodes_[1]->counters().dials_failed, 0U);
}

// Anybody who has seen a handshake knows the network's name, and IPv6 gives anybody many addresses.
TEST_P(TransportTest, LetsMembersInWhileStrangersFromManyAddressesNameTheNetwork) {
  start(0);
  asio::io_context loop;
  std::list<asio::ip::tcp::socket> strangers;
  const auto tls = std::make_shared<const TlsContext>(roster(), ledger::SigningKey::generate());
  for (std::uint32_t i = 0; i < KeyExchange::kCallersMax; ++i) {
    asio::ip::tcp::socket& stranger =
        strangers.emplace_back(loop, asio::ip::tcp::endpoint{asio::ip::address_v4{0x7f000100 + i}, 0});
    stranger.connect({endpoint(0).address(), ports_[0]});
    // It says hello, and reads the answer from a socket that stays empty.
    std::array<int, 2> pair{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair.data()), 0);
    ASSERT_EQ(TlsConnection(tls, pair[0], member_at(0)).negotiate(), TlsConnection::Step::kWantsRead);
    std::array<char, 1024> hello;
    stranger.send(asio::buffer(hello, read(pair[1], hello.data(), hello.size())));
    close(pair[0]), close(pair[1]);
    stranger.wait(asio::socket_base::wait_read);
  }
  start(1);
  EXPECT_TRUE(reaches(1, 0));
  EXPECT_EQ(nodes_[1]->counters().dials_failed, 0U);
}

TEST_P(TransportTest, EchoesAProbeWithoutDisturbingTraffic) {
  start(0), start(1);
  ASSERT_TRUE(reaches(0, 1) && reaches(1, 0));
  EXPECT_EQ(probe_from_first(roster()).path_mtu, 1500U);
  EXPECT_TRUE(reaches(1, 0));
  EXPECT_EQ(nodes_[0]->counters().datagrams_unreadable, 0U);
}

TEST_P(TransportTest, RefusesToProbeWithAKeyThatOnlyThePeersOlderRosterLists) {
  start(1);
  roster_.members[0].keys = {ledger::SigningKey::generate().public_key()};
  EXPECT_TRUE(absl::IsFailedPrecondition(probe_from_first(roster()).handshake));
}

// IPv6 carries twenty bytes more than one message to the kernel may hold.
TEST_P(TransportTest, DropsADatagramThatIsLargerThanAnyThatItCouldSend) {
  const Endpoint over_ipv6{asio::ip::address_v6::loopback(), ports_[1]};
  const auto socket = UdpSocket::bind({over_ipv6.address(), 0}, 1 << 20);
  if (!socket.ok()) GTEST_SKIP() << "no IPv6 here";
  start(1);
  Bytes sealed(kMessageBytesMax + 1);
  Cipher{}.seal(session_with(1, kProbeKeyNumber)->sealing_key, {MemberId{0}, kProbeKeyNumber},
                Bytes(sealed.size() - kSealBytes), sealed.data());
  const int descriptor = ::socket(AF_INET6, SOCK_DGRAM, 0);  // which may fragment
  ASSERT_EQ(sendto(descriptor, sealed.data(), sealed.size(), 0, over_ipv6.data(), over_ipv6.size()),
            std::ssize(sealed));
  close(descriptor);
  std::string heard;
  EXPECT_TRUE(eventually([&] { return receive(1, heard), nodes_[1]->counters().datagrams_unreadable == 1; }));
}

TEST_P(TransportTest, EchoesOnlySoMuchForOneMember) {
  constexpr std::size_t kBytes = 60'000;
  start(1), start(2);
  const Instant began = now();
  const std::shared_ptr<Session> session = session_with(1, kProbeKeyNumber);
  const auto socket = UdpSocket::bind(endpoint(3), 1 << 20).value();
  Inbox inbox;
  std::size_t echoed = 0;
  Bytes sealed(kBytes + kSealBytes);
  for (std::uint32_t counter = 0; counter < 100; ++counter) {
    Cipher{}.seal(session->sealing_key, {MemberId{0}, kProbeKeyNumber, counter}, Bytes(kBytes),
                  sealed.data());
    socket->send(std::vector{Message{endpoint(1), sealed, sealed.size()}});
    ASSERT_TRUE(reaches(2, 1));
    socket->receive(inbox);
    echoed += inbox.messages().size() * kBytes;
  }
  EXPECT_GT(echoed, 0U);
  EXPECT_LE(echoed, kBytes + EchoRation::kRate.bytes_in(EchoRation::kBurst + (now() - began)));
}

TEST_P(TransportTest, EchoesNothingForARemovedMember) {
  const auto before = roster();
  roster_.former_members.push_back(roster_.members[0]);
  roster_.members.erase(roster_.members.begin());
  start(1);
  const ProbeResult result = probe_from_first(before);
  EXPECT_TRUE(result.handshake.ok());
  EXPECT_EQ(result.path_mtu, 0U);
}

// OpenSSL reads on for as long as there are records that are not the one that it waits for.
TEST_P(TransportTest, HangsUpOnACallerThatSaysMoreThanAKeyExchangeTakes) {
  start(0);
  asio::io_context loop;
  asio::ip::tcp::socket caller{loop};
  caller.connect({endpoint(0).address(), ports_[0]});
  // Records of one byte each, of a first message that is said to be 65,536 bytes long.
  std::string records;
  for (const char byte : std::string{"\1\1\0\0", 4} + std::string(20'000, 0))
    records += std::string{"\x16\3\1\0\1", 5} + byte;
  asio::error_code hung_up;
  asio::write(caller, asio::buffer(records), hung_up);
  EXPECT_TRUE(complains_of(0, 1, "it says more than a key exchange takes"));
}

TEST_P(TransportTest, SaysWhichPortIsInUse) {
  start(0);
  EXPECT_THAT(std::string{open(0).status().message()},
              HasSubstr(fmt::format("{}: Address already in use", ports_[0])));
}

}  // namespace
}  // namespace tallyrun::net
