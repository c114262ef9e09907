#include "api/http.h"

#include <civetweb.h>
#include <fmt/core.h>

#include "api/diagnosis.h"
#include "api/metrics.h"
#include "api/page.h"

namespace tallyrun::api {
namespace {

struct Response {
  int code = 200;
  std::string body;
  std::string_view type = "text/plain";
};

Response respond(const Observer& observer, std::string_view method, std::string_view path) {
  if (method != "GET" && method != "HEAD") return {405, "this server is read-only\n"};
  for (const PageFile& file : page_files()) {
    if (file.path == path) return {200, std::string{file.text}, file.type};
  }
  const auto status = observer.latest();
  if (!status) return {503, "the node's engine does not answer\n"};
  if (path == "/livez") return {200, "alive\n"};
  if (path == "/readyz")
    return {is_healthy(*status) ? 200 : 503, status->state() + "\n" + status->detail() + "\n"};
  if (path == "/metrics") return {200, to_metrics(*status), "text/plain; version=0.0.4"};
  if (path == "/status.json") return {200, page_data(*status, observer.history()), "application/json"};
  return {404, "try /, /metrics, /livez, /readyz or /status.json\n"};
}

int on_request(mg_connection* connection) {
  const mg_request_info& request = *mg_get_request_info(connection);
  const std::string_view method = request.request_method;
  const Response response = respond(*static_cast<const Observer*>(request.user_data), method,
                                    request.local_uri != nullptr ? request.local_uri : "");
  const std::string head = fmt::format(
      "HTTP/1.1 {} {}\r\nContent-Type: {}; charset=utf-8\r\nContent-Length: {}\r\nCache-Control: no-store\r\n"
      "Content-Security-Policy: default-src 'self'\r\nX-Content-Type-Options: nosniff\r\n"
      "Connection: close\r\n\r\n",
      response.code, mg_get_response_code_text(connection, response.code), response.type,
      response.body.size());
  mg_write(connection, head.data(), head.size());
  if (method != "HEAD") mg_write(connection, response.body.data(), response.body.size());
  return response.code;
}

}  // namespace

absl::StatusOr<HttpServer> serve_http(const std::string& address, Observer& observer) {
  // With several threads and a short timeout, one stuck client cannot fail a probe.
  std::array<const char*, 7> options{"listening_ports",    address.c_str(), "num_threads", "3",
                                     "request_timeout_ms", "2000"};
  mg_callbacks callbacks{};
  callbacks.begin_request = on_request;
  HttpServer server{mg_start(&callbacks, &observer, options.data()), mg_stop};
  if (server) return server;
  return absl::UnavailableError(
      fmt::format("HTTP cannot listen on {}: the port is in use, or the address is not this machine's; "
                  "change [http] in the configuration",
                  address));
}

}  // namespace tallyrun::api
