#include "tests/hostile/rogue.h"

#include <fmt/core.h>

#include <fstream>
#include <thread>

#include "net/probe.h"
#include "streams/carrier.h"

namespace tallyrun::tests {
namespace {

using multicast::ControlMessage;

constexpr std::size_t kDatagramBytes = 60'000, kChunkBytes = 1400;
constexpr std::size_t kUnreadBytesMax = 100'000;  // half of the smallest buffer that a kernel grants
constexpr Rate kLink = Rate::megabits(1000);

net::Endpoint endpoint_of(const ledger::Roster& roster, MemberId member) {
  return net::resolve(roster.find(member)->address).value().front();
}

}  // namespace

Rogue::Rogue(const Network& network, std::size_t self, std::size_t victim)
    : identity_{node::load_identity(network.member(self).config).value()} {
  const net::Endpoint own = endpoint_of(*identity_.roster, identity_.self);
  socket_ = net::UdpSocket::bind(own, 1 << 20).value();
  outsiders_socket_ = net::UdpSocket::bind({own.address(), 0}, 1 << 20).value();
  exchange_keys(network.member(victim).id);
  note.roster_version = identity_.roster->version;
}

void Rogue::exchange_keys(MemberId victim) {
  const bool has_keys = eventually([&] {
    session_ = net::exchange_keys({identity_.roster, identity_.keys.front()}, victim,
                                  endpoint_of(*identity_.roster, victim), identity_.self < victim ? 0 : 1)
                   .value_or(nullptr);
    return session_ != nullptr;
  });
  TALLYRUN_CHECK(has_keys);
}

void Rogue::send(const multicast::Frame& frame) {
  Writer out{pending_};
  write_frame(out, frame);
  if (pending_.size() >= kDatagramBytes) flush();
}

void Rogue::send(const custody::Message& message) {
  send(ControlMessage{.kind = ControlMessage::Kind::kOneOff, .body = encode(message)});
}

void Rogue::send(multicast::Heartbeat heartbeat, const custody::Note& its_note) {
  const Bytes text = encode(its_note);
  heartbeat.serial = ++serial_;
  heartbeat.note = text;
  send(ControlMessage{.body = encode(heartbeat)});
}

void Rogue::send_bytes(multicast::Leg leg, MemberId origin, Offset offset, ByteView bytes) {
  for (std::size_t at = 0; at < bytes.size(); at += kChunkBytes) {
    const ByteView part = bytes.subspan(at, std::min(kChunkBytes, bytes.size() - at));
    send(multicast::Chunk{leg, origin, offset + at, part, first_hops_++});
  }
}

void Rogue::hand_back(ByteView parcel) {
  constexpr std::size_t kFragmentBytes = streams::kMessageBytesMax - 40;
  send(custody::OrphanOffer{ledger::sha256(parcel)});
  const auto request = std::exchange(heard_.fragment_request, std::nullopt);
  for (std::size_t from = 0; request && from < parcel.size(); from += kFragmentBytes) {
    const ByteView part = parcel.subspan(from, std::min(kFragmentBytes, parcel.size() - from));
    send(custody::Fragment{request->subject, 1, parcel.size(), from, {part.begin(), part.end()}});
  }
  flush();
}

void Rogue::publish(const ledger::Watermark& watermark, const ledger::VoterFloor& floor) {
  note.floors = ++note.watermarks;
  const auto offer = [&]<typename Entry>(custody::Subject::Kind kind, const Entry& entry) {
    const ledger::Roster& roster = *identity_.roster;
    ledger::SignedList<Entry> list{identity_.self,
                                   roster.version,
                                   {0, note.pulse.epoch, note.floors},
                                   std::vector(roster.members.size(), entry)};
    list.signature = identity_.keys.front().sign(list.digest(roster.network));
    const Bytes bytes = encode(list);
    send(custody::Fragment{{kind, identity_.self}, note.floors, bytes.size(), 0, bytes});
  };
  offer(custody::Subject::Kind::kWatermarks, watermark);
  offer(custody::Subject::Kind::kFloors, floor);
}

void Rogue::flush() {
  if (!pending_.empty()) transmit(*socket_, seal(std::exchange(pending_, {})));
  keep_in_touch();
}

Bytes Rogue::seal(ByteView plaintext) {
  Bytes sealed(plaintext.size() + net::kSealBytes);
  const auto counter = net::kAcknowledges | static_cast<std::uint32_t>(session_->datagrams_sealed++);
  cipher_.seal(session_->sealing_key, {identity_.self, session_->key_number, counter}, plaintext,
               sealed.data());
  return sealed;
}

void Rogue::send_as_outsider(ByteView datagram) { transmit(*outsiders_socket_, datagram); }

void Rogue::transmit(net::UdpSocket& socket, ByteView datagram) {
  // A victim that reads no more must fail the test, and not hang it.
  for (int waits = 0; waits < 1000 && bytes_unread() > kUnreadBytesMax; ++waits)
    std::this_thread::sleep_for(1ms);
  const net::Message message{session_->endpoint, datagram, datagram.size()};
  if (socket.send({&message, 1}).messages == 0) bytes_sent_ += datagram.size();
}

std::size_t Rogue::bytes_unread() const {
  const std::string port = fmt::format(":{:04X}", session_->endpoint.port());
  for (const char* path : {"/proc/net/udp6", "/proc/net/udp"}) {
    std::ifstream table{path};
    for (std::string slot, local, remote, state, queues, rest;
         table >> slot >> local >> remote >> state >> queues && std::getline(table, rest);) {
      if (local.ends_with(port)) return std::stoul(queues.substr(queues.find(':') + 1), nullptr, 16);
    }
  }
  return 0;
}

void Rogue::keep_in_touch() {
  const Instant now = std::chrono::steady_clock::now();
  socket_->receive(inbox_);
  for (const net::Message& message : inbox_.messages()) {
    message.for_each_datagram([&](ByteView sealed) {
      Bytes plaintext(sealed.size() - net::kSealBytes);
      if (!cipher_.open(session_->opening_key, sealed, plaintext.data())) return;
      if (net::read_seal_header(sealed)->counter & net::kPathMessage) return;
      for (Reader in{plaintext}; in.left() > 0;) on_frame(multicast::read_frame(in).value(), now);
    });
  }
  if (now < heartbeat_due_) return;
  heartbeat_due_ = now + 100ms;
  send({.report = {.uplink = kLink, .downlink = kLink, .output = kLink, .intake = kLink, .gathering = true}},
       note);
  send(multicast::HoldingsQuery{});
  send(path_.probe(/*wants_echo=*/false, now));
}

void Rogue::on_frame(const multicast::Frame& frame, Instant now) {
  if (const auto* probe = std::get_if<multicast::Probe>(&frame)) path_.on_probe(*probe, now);
  if (const auto* holdings = std::get_if<multicast::Holdings>(&frame)) heard_.stream_ends = holdings->ends;
  const auto* message = std::get_if<ControlMessage>(&frame);
  if (message != nullptr && message->route == ControlMessage::Route::kDirect) on_message(*message);
}

void Rogue::on_message(const ControlMessage& message) {
  if (message.kind == ControlMessage::Kind::kOneOff) {
    const custody::Message parsed = custody::parse_message(message.body).value();
    if (const auto* request = std::get_if<custody::FragmentRequest>(&parsed))
      heard_.fragment_request = *request;
    if (const auto* question = std::get_if<quorum::Question>(&parsed)) heard_.question = *question;
    if (const auto* query = std::get_if<custody::BranchQuery>(&parsed); query != nullptr && query->epoch > 0)
      heard_.branch_query = *query;
    if (const auto* offer = std::get_if<custody::OrphanOffer>(&parsed)) heard_.orphan_offer = *offer;
    if (const auto* verdict = std::get_if<custody::OrphanVerdict>(&parsed)) heard_.orphan_verdict = *verdict;
    return;
  }
  if (message.kind != ControlMessage::Kind::kHeartbeat) return;
  const multicast::Heartbeat heartbeat = multicast::decode_heartbeat(message.body).value();
  if (!heartbeat.note.empty()) heard_.note = custody::parse_note(heartbeat.note).value();
}

}  // namespace tallyrun::tests
