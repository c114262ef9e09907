#include "sim/flow/origin.h"

namespace tallyrun::sim::flow {
namespace {

constexpr std::size_t kBlockOverhead = 120;
constexpr std::size_t kBatchOverhead = 8;

}  // namespace

void Origin::run(Node& node, Duration now) {
  for (; !syncing_.empty() && syncing_.front().saved_at <= now; syncing_.pop_front()) {
    Block& block = syncing_.front();
    block.saved_at = now;
    stream_.append(block);
    saved_batches_ += block.batches;
    saved_bytes_ += block.batch_bytes;
    node.multicast.publish(stream_.read(block.range), node.at(now));
  }
  take_offers(node, now);
  seal_while_allowed(node, now);
  if (now >= entry_due_) seal(node, std::nullopt, now);
}

void Origin::add_entry(order::Entry entry, Duration due) {
  if (entry.word) entry_.word = entry.word;
  if (entry.proposal) entry_.proposal = std::move(entry.proposal);
  entry_.asks_for_cut |= entry.asks_for_cut;
  entry_due_ = std::min(entry_due_, due);
}

Duration Origin::next_deadline() const {
  const std::span<const scenario::Offer> offers = stream_.offers();
  Duration next = std::min(seal_at_, entry_due_);
  if (!syncing_.empty()) next = std::min(next, syncing_.front().saved_at);
  if (first_not_due_ < offers.size()) next = std::min(next, offers[first_not_due_].due);
  if (first_waiting_ < first_not_due_) next = std::min(next, offers[first_waiting_].due + deadline_);
  return next;
}

void Origin::crash() {
  if (!syncing_.empty()) first_waiting_ = syncing_.front().first_offer;
  first_not_due_ = first_waiting_;
  waiting_bytes_ = 0;
  syncing_.clear();
  syncs_ = {};
  entry_ = {};
  entry_due_ = Duration::max();
}

void Origin::take_offers(Node& node, Duration now) {
  const std::span<const scenario::Offer> offers = stream_.offers();
  const auto expired = [&](std::size_t index) { return offers[index].due + deadline_ <= now; };
  for (; first_not_due_ < offers.size() && offers[first_not_due_].due <= now; ++first_not_due_) {
    const std::size_t bytes = offers[first_not_due_].bytes();
    waiting_bytes_ += bytes;
    if (!expired(first_not_due_)) node.multicast.on_offered(bytes, node.at(now));
  }
  while (first_waiting_ < first_not_due_ && expired(first_waiting_)) {
    waiting_bytes_ -= offers[first_waiting_++].bytes();
  }
}

void Origin::seal_while_allowed(Node& node, Duration now) {
  while (waiting_bytes_ > 0) {
    const multicast::Admission admission = node.multicast.admission(waiting_bytes_, node.at(now));
    seal_at_ = node.time_of(admission.opens_at);
    if (waiting_bytes_ < admission.block_bytes) {
      seal_at_ = std::max(seal_at_, stream_.offers()[first_waiting_].due + admission.linger);
    }
    if (seal_at_ > now) return;
    seal(node, admission.block_bytes, now);
  }
  seal_at_ = Duration::max();
}

// Without a size, it takes no batches.
void Origin::seal(Node& node, std::optional<std::size_t> block_bytes, Duration now) {
  const Offset begin = syncing_.empty() ? stream_.end_of(stream_.blocks().size()) : syncing_.back().range.end;
  Block block{.range = {begin, begin + kBlockOverhead}, .first_offer = first_waiting_};
  if (std::exchange(entry_due_, Duration::max()) != Duration::max()) {
    block.range.end += encode(entry_).size();
    block.entry = std::make_shared<order::Entry>(std::exchange(entry_, {}));
  }
  while (block_bytes && first_waiting_ < first_not_due_ &&
         (block.batches == 0 || block.range.size() < *block_bytes)) {
    const std::size_t bytes = stream_.offers()[first_waiting_++].bytes();
    block.range.end += bytes + kBatchOverhead;
    block.batch_bytes += bytes;
    ++block.batches;
  }
  waiting_bytes_ -= block.batch_bytes;
  block.saved_at = syncs_.join(now, time_to_sync(block.range.size(), sync_time_) + sync_delay_);
  syncing_.push_back(block);
  node.multicast.on_admitted(block.range.size(), block.batches, node.at(now));
}

}  // namespace tallyrun::sim::flow
