#include "api/http.h"

#include <fmt/core.h>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "api/diagnosis.h"
#include "api/metrics.h"
#include "api/page.h"
#include "net/address.h"

namespace tallyrun::api {
namespace {

constexpr std::size_t kRequestBytesMax = 16 << 10;
constexpr Duration kExchangeTimeMax = 10s;

std::string_view phrase_of(int code) {
  switch (code) {
    case 200:
      return "OK";
    case 400:
      return "Bad Request";
    case 403:
      return "Forbidden";
    case 404:
      return "Not Found";
    case 405:
      return "Method Not Allowed";
    default:
      return "Service Unavailable";
  }
}

// Whoever owns a name can point it at loopback, and so read this server through a browser that shows their
// page.
bool names_a_foreign_host(const std::string& request) {
  constexpr std::string_view kField = "\nhost:";
  const std::string text = absl::AsciiStrToLower(request);
  const std::size_t field = text.find(kField);
  if (field == text.npos) return false;
  const std::size_t begin = field + kField.size();
  std::string host = text.substr(begin, text.find_first_of(":\n", begin) - begin);
  absl::StripAsciiWhitespace(&host);
  return !host.starts_with('[') && host != "localhost" && !net::Address{host}.literal();
}

}  // namespace

class HttpServer::Exchange {
 public:
  explicit Exchange(HttpServer& server) : server_{server} {}

  Socket::Greeting operator()(Socket& socket) { return unsent_.empty() ? listen(socket) : answer(socket); }

 private:
  using enum Socket::Greeting;

  Socket::Greeting listen(Socket& socket) {
    std::array<std::uint8_t, kRequestBytesMax> buffer;
    const std::optional<std::size_t> count = socket.read({buffer.data(), buffer.size() - request_.size()});
    if (!count) return kFailed;
    request_ += as_text({buffer.data(), *count});
    const bool whole = request_.find("\n\r\n") != request_.npos || request_.find("\n\n") != request_.npos;
    if (!whole && request_.size() < buffer.size()) return kUnheard;

    const std::vector<std::string> words =
        absl::StrSplit(request_.substr(0, request_.find('\n')), absl::MaxSplits(' ', 2));
    const Response response = respond(whole ? words : std::vector<std::string>{});
    unsent_ = {head_of(response)};
    if (words[0] != "HEAD") unsent_.push_back(response.body);
    return answer(socket);
  }

  Response respond(const std::vector<std::string>& words) {
    if (words.size() != 3 || !words[2].starts_with("HTTP/1."))
      return {400, "text/plain", Slice::copy_of(as_bytes("that is no short request of HTTP/1\n"))};
    if (server_.is_local_ && names_a_foreign_host(request_))
      return {403, "text/plain", Slice::copy_of(as_bytes("the Host must be localhost or an IP address\n"))};
    return server_.respond(words[0], words[1].substr(0, words[1].find('?')));
  }

  static Slice head_of(const Response& response) {
    return Slice::adopt(
        fmt::format("HTTP/1.1 {} {}\r\nContent-Type: {}; charset=utf-8\r\nContent-Length: "
                    "{}\r\nCache-Control: no-store\r\n"
                    "Content-Security-Policy: default-src 'self'\r\nX-Content-Type-Options: nosniff\r\n"
                    "Connection: close\r\n\r\n",
                    response.code, phrase_of(response.code), response.type, response.body.size()));
  }

  Socket::Greeting answer(Socket& socket) {
    for (Slice& piece : unsent_) {
      if (piece.empty()) continue;
      const std::optional<std::size_t> count = socket.write(std::array{piece.view()});
      if (!count) return kFailed;
      piece = piece.after(*count);
      if (!piece.empty()) return kWantsToWrite;
    }
    return kDone;
  }

  HttpServer& server_;
  std::string request_;
  std::vector<Slice> unsent_;
};

HttpServer::HttpServer(Loop& loop, std::vector<Socket> listeners, std::size_t connections_max,
                       const Observer& observer, const Door& door, bool is_local)
    : observer_{observer},
      door_{door},
      is_local_{is_local},
      lobby_{loop,
             std::move(listeners),
             {.places = connections_max,
              .visit_time_max = kExchangeTimeMax,
              .visit = Exchange{*this},
              .on_done = [](Socket) {},
              .on_accept_failed = [](const absl::Status&) {}}} {}

HttpServer::Response HttpServer::respond(std::string_view method, std::string_view path) {
  const auto text = [](int code, std::string body) {
    return Response{.code = code, .body = Slice::adopt(std::move(body))};
  };
  if (method != "GET" && method != "HEAD") return text(405, "this server is read-only\n");
  for (const PageFile& file : page_files()) {
    if (file.path == path) return {200, file.type, {nullptr, as_bytes(file.text)}};
  }
  const std::shared_ptr<const v1::NodeStatus> status = observer_.latest();
  if (!status) return text(503, "the node's engine or its API does not answer\n");
  if (std::exchange(shown_, status) != status) metrics_ = page_data_ = {};

  if (path == "/livez") return text(200, "alive\n");
  if (path == "/readyz" || path == "/readyz/submission") {
    if (door_.is_shut()) return text(503, "the API has no room for another client\n");
    const bool is_ready = path == "/readyz" ? is_healthy(*status) : status->ready();
    return text(is_ready ? 200 : 503, status->state() + "\n" + status->detail() + "\n");
  }
  if (path == "/metrics") {
    if (metrics_.empty()) metrics_ = Slice::adopt(to_metrics(*status));
    return {200, "text/plain; version=0.0.4", metrics_};
  }
  if (path == "/status.json") {
    if (page_data_.empty()) page_data_ = Slice::adopt(page_data(*status, observer_.history()));
    return {200, "application/json", page_data_};
  }
  return text(404, "try /, /metrics, /livez, /readyz, /readyz/submission or /status.json\n");
}

}  // namespace tallyrun::api
