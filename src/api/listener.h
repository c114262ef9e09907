// Where and how the gRPC server listens.
#pragma once

#include <grpcpp/server_builder.h>

#include "api/server.h"

namespace tallyrun::api {

// Adds the port, its credentials, and the bounds on what clients can make gRPC hold.
absl::Status add_listener(grpc::ServerBuilder& builder, const Options& options);

}  // namespace tallyrun::api
