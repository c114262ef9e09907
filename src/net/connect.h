// Opens a TCP connection to whichever of a member's addresses answers first, as in RFC 8305.
#pragma once

#include <asio/ip/tcp.hpp>
#include <functional>
#include <span>

#include "net/address.h"

namespace tallyrun::net {

using Connected = absl::StatusOr<asio::ip::tcp::socket>;

// Tries each target from each source, in that order, and begins the next attempt without waiting for the end
// of the last. Calls `then` once, later, within six seconds.
void connect_to_any(const asio::any_io_executor& executor, std::span<const asio::ip::address> sources,
                    std::span<const Endpoint> targets, std::function<void(Connected)> then);

}  // namespace tallyrun::net
