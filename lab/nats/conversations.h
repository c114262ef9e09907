#pragma once

#include "base/rate.h"
#include "lab/load/system.h"

namespace tallyrun::lab::nats {

// Core NATS has no receipts. A batch counts as saved once its server has answered the PING behind it.
Opener publish(std::size_t site, Producer& producer, Rate pace);
// There are no cursors either: what is published while the subscriber is away is lost to it.
Opener subscribe(Subscriber& subscriber);
// A server is ready once it knows all the others.
Opener observe(std::size_t sites, Inquiry& inquiry);

}  // namespace tallyrun::lab::nats
