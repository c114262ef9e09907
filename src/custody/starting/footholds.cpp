#include "custody/starting/footholds.h"

namespace tallyrun::custody {
namespace {

// Of the producers' numbers in all of them. A stream with more than its share has none.
constexpr std::size_t kBytesMax = 8 << 20;

}  // namespace

void Footholds::on_block(MemberId origin, const ledger::Tip& tip) {
  std::vector<ledger::Checkpoint>& noted = noted_[origin];
  while (!noted.empty() && noted.back().tip.height >= tip.height) noted.pop_back();
  if (tip.height % context_.settings.foothold_blocks != 0 || origin == context_.self) return;
  ledger::Checkpoint checkpoint = states_.checkpoint_at(origin, tip).value();
  if (checkpoint.producers.size() * FootholdReply::kTipsMax * context_.id_limit > kBytesMax)
    return noted.clear();
  if (!checkpoint.is_sound(context_.network)) return;
  if (noted.size() == FootholdReply::kTipsMax) noted.erase(noted.begin());
  noted.push_back(std::move(checkpoint));
}

// The origin learns receipts only from the blocks after it, and producers repeat what they have not seen
// commit. So it lies a whole step before the commit point.
std::vector<const ledger::Checkpoint*> Footholds::offered(MemberId origin) const {
  std::vector<const ledger::Checkpoint*> offered;
  if (commits_.is_halted(origin)) return offered;
  const std::uint64_t begin = context_.archive.extent(origin).whole_from().height;
  for (const ledger::Checkpoint& it : noted_.of(origin)) {
    if (it.tip.height > begin &&
        it.tip.height + context_.settings.foothold_blocks <= commits_.point(origin).height)
      offered.push_back(&it);
  }
  return offered;
}

void Footholds::on_query(MemberId origin) {
  FootholdReply reply{.begin = context_.archive.extent(origin).whole_from().height};
  for (const ledger::Checkpoint* it : offered(origin)) reply.tips.push_back(it->tip);
  outbox_.send(origin, reply);
}

bool Footholds::serve(MemberId peer, const FragmentRequest& request) {
  if (request.subject.origin != peer) return false;
  for (const ledger::Checkpoint* it : offered(peer)) {
    if (it->tip.height != request.since) continue;
    downloads_.serve(peer, request, it->tip.height, encode(*it));
    return true;
  }
  return false;
}

}  // namespace tallyrun::custody
