// Where and how the gRPC server listens.
#pragma once

#include <grpcpp/server_builder.h>

#include "api/server.h"

namespace tallyrun::api {

// Adds the port, its credentials, and the bounds on what clients can make gRPC hold.
absl::Status add_listener(grpc::ServerBuilder& builder, const Options& options, int* port = nullptr);

// Once the server has started. BBR, where it is the default, paces even loopback, and holds a subscriber to
// about a gigabyte a second.
void stop_pacing_loopback(int port);

}  // namespace tallyrun::api
