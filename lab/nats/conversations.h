#pragma once

#include "base/rate.h"
#include "lab/load/system.h"

namespace tallyrun::lab::nats {

// Core NATS has no receipts. A batch counts as saved once its server has answered the PING behind it.
Opener publish(std::size_t site, Producer& producer, Rate pace);
// There are no cursors either: what is published while the subscriber is away is lost to it.
Opener subscribe(Subscriber& subscriber);

// For each site, whether it hears all the others.
using Mesh = std::vector<std::atomic<bool>>;
// Servers know of each other before their routes have settled, and lose messages meanwhile. So the observers
// greet each other, until each has heard every site for ten seconds without a gap.
Opener observe(std::size_t site, Mesh& mesh, Inquiry& inquiry);

}  // namespace tallyrun::lab::nats
