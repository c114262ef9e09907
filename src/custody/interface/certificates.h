#pragma once

#include "absl/functional/any_invocable.h"
#include "quorum/certificate.h"

namespace tallyrun::custody {

// Runs once, on the engine's thread, and must not call the engine.
using OnCertificate = absl::AnyInvocable<void(absl::StatusOr<std::shared_ptr<const quorum::Certificate>>)>;

}  // namespace tallyrun::custody
