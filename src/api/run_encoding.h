// Writes the messages of delivery.proto by hand, so that the socket reads large payloads straight from
// the node's blocks. The generated code would copy each of them twice.
#pragma once

#include "api/serving/encoded.h"
#include "custody/interface/order.h"
#include "quorum/proof.h"

namespace tallyrun::api {

Encoded encode_run(const custody::Run& run);
Encoded encode_subscribe_response(const custody::Reading& reading);
Encoded encode_ordered(const custody::OrderedReading& reading);
// `message`, with `blocks` as its repeated `field`.
Encoded encode_with_blocks(const google::protobuf::MessageLite& message, int field,
                           std::span<const Slice> blocks);
// A CertifiedReceipt, or a message that has it as its only `field`. A proof can be as large as a block.
Encoded encode_certified(quorum::CertifiedReceipt certified, std::optional<int> field = std::nullopt);

}  // namespace tallyrun::api
