// How the names of consumers and their owners are fitted into an attestation, and recognised afterwards.
//
// Clients choose both, and a tag of 28 bits can be matched in a minute. So a tag that two consumers share
// stands for neither, and is the last thing tried. An owner's name gives way to a hash that nobody can match.
#pragma once

#include "quorum/attestation.h"

namespace tallyrun::custody {

// Of a lost consumer, if the voters had no room for its owner.
inline constexpr std::string_view kUnknownOwner = "(lost)";

// What a lost consumer is called if the voters had no room for its name.
std::string alias_of(const std::string& name);

// What is stored for the client of that name. No client can pass for a short form.
std::string owner_named(const std::string& client);
// Either may be in its short form.
bool is_same_owner(const std::string& one, const std::string& other);

// So that they fit an attestation. Each comes with its owner.
std::vector<quorum::AttestedConsumer> pack(std::vector<quorum::AttestedConsumer> consumers);
// Each has its owner again, and a name of its own.
std::vector<quorum::AttestedConsumer> unpack(std::vector<quorum::AttestedConsumer> packed);

}  // namespace tallyrun::custody
