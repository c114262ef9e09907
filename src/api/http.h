// The read-only web server: metrics, liveness, readiness and the status page.
#pragma once

#include "api/observer.h"

struct mg_context;

namespace tallyrun::api {

using HttpServer = std::unique_ptr<mg_context, void (*)(mg_context*)>;

// The observer must outlive the server.
absl::StatusOr<HttpServer> serve_http(const std::string& address, Observer& observer);

}  // namespace tallyrun::api
