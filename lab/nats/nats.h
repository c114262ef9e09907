// A peer to compare with: core NATS as a full mesh, one nats-server a site.
#pragma once

#include <memory>

#include "lab/load/system.h"

namespace tallyrun::lab {

// NATS cannot tell what the network will carry, so the lab does it the favour: each publisher is paced to
// `link_use` of what its true links can send straight to every peer. Zero leaves them unpaced.
std::unique_ptr<System> make_nats(double link_use);

// See lab/README.md.
inline constexpr double kNatsLinkUse = 0.7;

}  // namespace tallyrun::lab
