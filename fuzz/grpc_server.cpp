// All that one client sends to the API's server after its preface. The first byte says in what pieces.
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/socket.h>

#include "api/serving/connection.h"
#include "fuzz/target.h"
#include "tallyrun/v1/delivery.pb.h"
#include "tests/api/raw_connection.h"

namespace tallyrun::fuzz {
namespace {

void echo_each(api::Call& call) {
  call.read([&call](const std::optional<api::Request>& request) {
    if (!request) return call.finish(absl::OkStatus());
    call.write({{request->bytes}}, [&call] { echo_each(call); });
  });
}

struct Server {
  Server() {
    const auto echo = [](api::Call& call, const v1::FetchRequest& request) { api::Reply{call}(request); };
    router.add<v1::FetchRequest>({"s", "One"}, echo);
    router.add<v1::FetchRequest>({"s", "Moved", api::Role::kReader, api::ThreadGroup::kDelivery}, echo);
    router.add({.service = "s", .method = "Each", .calls_max = 2, .request_bytes_max = 64 << 10}, echo_each);
  }
  ~Server() {
    hall.calls_loop->stop();
    hall.delivery_loops[0]->stop();
  }

  api::Router router;
  api::Hall hall{router,
                 std::make_shared<api::Loop>("calls"),
                 {std::make_shared<api::Loop>("delivery")},
                 api::Budget{1 << 20},
                 api::Budget{1}};
};

}  // namespace

std::vector<Bytes> examples() {
  using tests::Frame;
  bytes_for_any_input = 256 << 10;
  const std::string opening =
      "\x20" + Frame{Frame::kSettings}.bytes() + Frame{Frame::kSettings, Frame::kAck}.bytes();
  const std::string data = Frame{Frame::kData, Frame::kNone, 1, tests::prefixed("\x08\1")}.bytes();
  std::vector<Bytes> conversations;
  for (const char* path : {"/s/One", "/s/Moved", "/s/Each"}) {
    const Frame call = Frame::headers({{":method", "POST"},
                                       {":scheme", "http"},
                                       {":path", path},
                                       {":authority", "x"},
                                       {"content-type", "application/grpc"},
                                       {"grpc-timeout", "5S"}});
    for (const Frame& last : {Frame::only_request("\x10\2"), Frame::cancel(1), Frame::allow(100, 1)})
      conversations.push_back(bytes_of(fmt::format("{}{}{}{}", opening, call.bytes(), data, last.bytes())));
  }
  return conversations;
}

void check(ByteView input) {
  if (input.empty()) return;
  static Server server;
  std::array<int, 2> ends;
  // Each read of the server then gets exactly one piece, however the threads run.
  TALLYRUN_CHECK(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends.data()) == 0);
  const api::Socket client{ends[0]};
  TALLYRUN_CHECK(fcntl(ends[1], F_SETFL, O_NONBLOCK) == 0);
  api::Connection::serve(server.hall, std::make_shared<api::Seat>(api::Socket{ends[1]}, api::Client{}));

  const auto send = [&](ByteView piece) { ::send(ends[0], piece.data(), piece.size(), MSG_NOSIGNAL); };
  send(as_bytes(std::string_view{"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"}));
  const std::size_t step = input[0] * input[0] / 8 + 1;
  for (std::size_t at = 1; at < input.size(); at += step)
    send(input.subspan(at, std::min(step, input.size() - at)));
  shutdown(ends[0], SHUT_WR);
  for (char ignored = 0; recv(ends[0], &ignored, 1, 0) > 0;) continue;

  // A slot that is never given back makes this time out.
  while (server.router.has_calls()) std::this_thread::yield();
}

}  // namespace tallyrun::fuzz
