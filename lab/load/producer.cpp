#include "lab/load/producer.h"

#include <fmt/format.h>

namespace tallyrun::lab {

Producer::Producer(const scenario::Scenario& scenario, std::size_t site, SiteHistory& history)
    : site_{site},
      deadline_{moment_of(scenario.deadline)},
      history_{history},
      payloads_{scenario.seed},
      load_{scenario, site},
      upcoming_{load_.next()},
      owed_batch_bytes_{static_cast<std::uint32_t>(mean_batch_bytes(scenario.sites[site].batch_bytes))} {}

Moment Producer::advance(Moment now) {
  if (!std::exchange(sent_this_turn_, false)) rested_ = turn_;
  turn_ = now;
  auto& offers = history_.offers;
  if (load_ended_) upcoming_.reset();
  for (; upcoming_ && upcoming_->due <= now; upcoming_ = load_.next()) {
    offers.push_back(
        {.due = moment_of(upcoming_->due), .bytes = static_cast<std::uint32_t>(upcoming_->bytes())});
  }
  // Under a standing backlog the oldest batch has no time left to be admitted, and would only use up the
  // connection. So old batches keep their chance until their deadline, but behind the younger ones.
  while (fresh_ < offers.size() && offers[fresh_].due + deadline_ * 3 / 4 < now) stale_.push_back(fresh_++);
  for (; !stale_.empty() && offers[stale_.front()].due + deadline_ < now; stale_.pop_front()) {
    offers[stale_.front()].outcome = Outcome::kRefused;
    offers[stale_.front()].answer = {now, now};
    ++progress_.refused;
  }
  const std::size_t owed = owed_;
  if (!upcoming_ && !waiting() && unanswered_.empty()) {
    progress_.finished = owed == 0;
    offer_owed(owed, now);
  }
  const Moment next_due = upcoming_ ? moment_of(upcoming_->due) : owed > 0 ? offer_owed_at_ : kNotYet;
  const Moment due = waiting() || unsigned_ > 0 ? now : next_due;
  if (auditor_ != nullptr) auditor_->expect_receipts(unanswered_.empty() ? due : now);
  return due;
}

// A node may refuse them all at once, so the rounds are a deadline apart.
void Producer::offer_owed(std::size_t batches, Moment now) {
  if (batches == 0 || now <= std::max(offer_owed_at_, owed_since_.load())) return;
  offer_owed_at_ = now + deadline_;
  history_.offers.insert(history_.offers.end(), batches, {.due = now, .bytes = owed_batch_bytes_});
}

bool Producer::waiting() const {
  return !retries_.empty() || fresh_ < history_.offers.size() || !stale_.empty();
}

Serial Producer::take_waiting() {
  if (!retries_.empty()) return retries_.extract(retries_.begin()).value();
  if (fresh_ < history_.offers.size()) return fresh_++;
  const Serial serial = stale_.front();
  stale_.pop_front();
  return serial;
}

std::optional<Producer::Attempt> Producer::next(Moment now) {
  if (now < paused_until_ || !waiting()) return std::nullopt;
  const Serial serial = take_waiting();
  unanswered_.insert(serial);
  Offer& offer = history_.offers[serial];
  offer.sent = std::min(offer.sent, now);
  sent_this_turn_ = true;
  ++unsigned_;
  punctuality_.count(now - std::max(offer.due, rested_));
  return Attempt{serial, offer.bytes - scenario::kSignatureBytes, std::max(offer.due + deadline_ - now, {})};
}

void Producer::signed_with(Serial serial, ByteView signature) {
  history_.offers[serial].tag = tag_of(signature);
  --unsigned_;
  if (watcher_) watcher_(serial, signature);
}

Offer* Producer::answer(Serial serial, Sighting sighting) {
  if (unanswered_.erase(serial) == 0) {
    complain(sighting.at, fmt::format("answered batch {}, which was waiting for no answer", serial));
    return nullptr;
  }
  retries_.erase(serial);
  punctuality_.count(sighting.at - sighting.absent);
  history_.offers[serial].answer = sighting;
  return &history_.offers[serial];
}

void Producer::saved(Serial serial, std::uint64_t incarnation, std::uint64_t sequence, Sighting sighting) {
  Offer* offer = answer(serial, sighting);
  if (offer == nullptr) return;
  offer->outcome = Outcome::kSaved;
  offer->incarnation = incarnation;
  offer->sequence = sequence;
  // A new incarnation may take up the sequences of batches that were lost with a disk.
  if (sequence != kSequenceForgotten &&
      (std::exchange(incarnation_, incarnation) != incarnation || sequence > progress_.sequence_last)) {
    progress_.sequence_last = sequence;
  }
  progress_.saved_bytes += offer->bytes;
  ++progress_.saved;
  if (owed_ > 0 && offer->due > owed_since_.load()) --owed_;
}

void Producer::unsure(Serial serial, Moment now) {
  if (unanswered_.contains(serial)) retries_.insert(serial);
  paused_until_ = now + 100ms;
}

void Producer::refused(Serial serial, Sighting sighting) {
  Offer* offer = answer(serial, sighting);
  if (offer == nullptr) return;
  offer->outcome = Outcome::kRefused;
  ++progress_.refused;
}

}  // namespace tallyrun::lab
