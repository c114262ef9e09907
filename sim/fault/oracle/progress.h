// What a world must come to once its faults are over. Each says what is still lacking, or nothing.
#pragma once

#include "sim/fault/world.h"

namespace tallyrun::sim::fault {

// Empty if the member does not know of that origin.
custody::StreamStatus stream_in(const custody::Status& status, MemberId origin);

// Every running member serves, has answered its producers, and has delivered all that any of them holds.
// A stream that has forked, or lost the last copy of a block, must be reported instead.
// Nothing is asked of a liar's node, or of its stream.
std::string lack_of_progress(World& world, std::optional<MemberId> except_origin = {});

// The same, as if this member were not there.
std::string lack_of_progress_without(World& world, MemberId member);

// The same of one stream, with no excuse.
std::string lack_of_whole_stream(World& world, MemberId origin);

// Every running honest member reports each liar about whose stream they differ, or that one of them reports.
std::string lack_of_alarms(World& world);

// Every running member has trimmed all batches, or all that were saved before that moment.
std::string lack_of_trimming(World& world, Moment sealed_before = Moment::max());

}  // namespace tallyrun::sim::fault
