#include "multicast/origin/redundancy.h"

#include "multicast/wire/parity.h"

namespace tallyrun::multicast {
namespace {

// Parity fills no link beyond this. Queues would cost more time than it saves.
constexpr double kLoadMax = 0.7;
// Enough for one run of losses, and in a long block for several.
constexpr double kDatagramsWanted = 3, kPartWanted = 1.0 / 8;

}  // namespace

void Redundancy::on_plan(Instant now) {
  constexpr Rate kLeast = ReceiverFloor::kTrickle;
  const double room =
      std::min(std::min(plan_.output_each, plan_.intake_least) / std::max(plan_.total, kLeast),
               context_.report.output / std::max(plan_.rate, kLeast));
  const bool hosts_have_time = context_.timing.lateness_of_hubs < Timing::lateness_tolerated();
  part_max_ = hosts_have_time && is_loss_widespread(now) ? std::clamp(kLoadMax * room - 1, 0.0, 1.0) : 0;
}

// Among sixty members at a working load, that is from about one datagram in a thousand.
bool Redundancy::is_loss_widespread(Instant now) const {
  const auto has_lost = [&](MemberId id) {
    return now - context_.peer(id).missed < context_.timing.probation();
  };
  return context_.report.sees_loss && std::cmp_greater(std::ranges::count_if(context_.neighbours, has_lost),
                                                       context_.hostile_neighbours_max());
}

Piece Redundancy::parity_of(const Piece& block, Instant now) {
  const auto size = static_cast<double>(block.bytes.size());
  const double datagram = context_.datagram_payload();
  const double bytes = std::min(kDatagramsWanted * datagram + kPartWanted * size, part_max_ * size);
  // Less would not make up for one datagram.
  if (bytes < std::min(size, datagram)) return {};
  if (!retries_.spend(bytes / datagram * static_cast<double>(plan_.copies), now)) return {};
  const double rows_max = kCodingMax / std::max(plan_.total, ReceiverFloor::kTrickle);
  auto [offset, parity] = encode_parity(block.offset, block.bytes.view(), static_cast<std::size_t>(bytes),
                                        static_cast<std::size_t>(rows_max));
  return {offset, std::move(parity), 0, block.saved};
}

}  // namespace tallyrun::multicast
