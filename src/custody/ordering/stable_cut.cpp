#include "custody/ordering/stable_cut.h"

namespace tallyrun::custody {
namespace {

constexpr std::string_view kRecord = "order-stable";
// Three seconds under load. The log can still give that page when the entries have committed.
constexpr std::uint64_t kBetweenCheckpoints = 32;

}  // namespace

std::optional<order::Checkpoint> StableCut::checkpoint_at(std::uint64_t number) const {
  const std::optional<order::Page> page = log_.page_at(number);
  return page ? std::optional{checkpoint_of(*page)} : std::nullopt;
}

std::optional<order::Checkpoint> StableCut::poll(Instant now) {
  if (std::exchange(last_, log_.last()) != log_.last()) last_at_ = now;
  const bool rests = now - last_at_ > context_.periods.exchange();
  const std::uint64_t due = rests ? last_ : last_ - last_ % kBetweenCheckpoints;
  if (due <= written_ || !context_.is_voter(context_.self)) return std::nullopt;
  return checkpoint_at(written_ = due);
}

void StableCut::keep(const Transcript::Checkpoints& checkpoints) {
  if (is_storing_) return;
  std::map<order::Checkpoint, std::map<MemberId, order::Height>, std::greater<>> witnesses;
  for (const auto& [voter, made] : checkpoints) {
    if (context_.is_voter(voter) && made.checkpoint.number > kept_)
      witnesses[made.checkpoint][voter] = made.height;
  }
  for (auto& [checkpoint, heights] : witnesses) {
    if (heights.size() < context_.roster->weak_quorum() || checkpoint_at(checkpoint.number) != checkpoint)
      continue;
    is_storing_ = true;
    return context_.run(
        Executor::kReplicaUpkeep,
        [&archive = context_.archive,
         record = encode(order::StablePage{std::move(heights), *log_.page_at(checkpoint.number)})] {
          return archive.put(kRecord, record, store::Store::kReplicas);
        },
        [this, number = checkpoint.number](const absl::Status& stored, Instant) {
          is_storing_ = false;
          if (stored.ok()) kept_ = number;
        });
  }
}

Bytes StableCut::encoded() const {
  return context_.archive.get(kRecord, store::Store::kReplicas).value_or(Bytes{});
}

void StableCut::verify(order::StablePage stable, std::function<void(order::Page)> on_proven) {
  std::erase_if(stable.witnesses, [&](const auto& it) {
    return !context_.is_voter(it.first) || it.second > commits_.point(it.first).height;
  });
  if (stable.witnesses.size() < context_.roster->weak_quorum() || std::exchange(is_verifying_, true)) return;
  const order::Checkpoint said = checkpoint_of(stable.page);
  context_.run(
      Executor::kReads,
      [&archive = context_.archive, witnesses = std::move(stable.witnesses), said] {
        return std::ranges::count_if(witnesses, [&](const auto& it) {
          const absl::StatusOr<store::StoredBlock> block = archive.read_block(it.first, it.second);
          return block.ok() && Transcript::parse(block->entry.view()).checkpoint == said;
        });
      },
      [this, page = std::move(stable.page), on_proven = std::move(on_proven)](std::ptrdiff_t count, Instant) {
        is_verifying_ = false;
        if (std::cmp_greater_equal(count, context_.roster->weak_quorum())) on_proven(page);
      });
}

}  // namespace tallyrun::custody
