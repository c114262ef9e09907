// Writes the messages of delivery.proto by hand, so that the socket reads large payloads straight from
// the node's blocks. The generated code would copy each of them twice.
#pragma once

#include <grpcpp/support/byte_buffer.h>

#include "custody/interface/delivery.h"

namespace tallyrun::api {

grpc::ByteBuffer encode_run(const custody::Run& run);
grpc::ByteBuffer encode_subscribe_response(const custody::Reading& reading);

}  // namespace tallyrun::api
