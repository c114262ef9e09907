#include "custody/talking/downloads.h"

namespace tallyrun::custody {
namespace {

constexpr std::size_t kFragmentBytes = streams::kMessageBytesMax - 40;
constexpr std::size_t kWindowBytes = 8 * kFragmentBytes;
// A short question gets a long answer, so each peer has a ration.
constexpr std::size_t kServedBytesMax = 32 * kWindowBytes;
constexpr int kSilencesMax = 3;

bool is_checkpoint(Subject subject) { return subject.kind == Subject::Kind::kCheckpoint; }

// It may be larger than the common room.
bool has_own_room(Subject subject) {
  return is_checkpoint(subject) || subject.kind == Subject::Kind::kOrphans;
}

// Orphans come in megabytes, and to one member only.
std::size_t window_of(Subject subject) {
  return subject.kind == Subject::Kind::kOrphans ? 8 * kWindowBytes : kWindowBytes;
}

}  // namespace

bool Downloads::fetch(Subject subject, MemberId holder, std::size_t size_max, Instant now,
                      std::uint64_t since) {
  // A former member stands in nobody's way, nor anybody in its.
  const auto is_rival = [&](const auto& it) {
    const MemberId other = it.first.second;
    return other == holder || (context_.is_peer(other) && context_.is_peer(holder));
  };
  const bool is_new = std::none_of(transfers_.lower_bound({subject, MemberId{}}),
                                   transfers_.upper_bound({subject, member_at(UINT16_MAX)}), is_rival);
  if (is_new) {
    begin({subject, holder}, {size_max, since}, now);
  } else if (context_.is_peer(holder) && !transfers_.contains({subject, holder})) {
    bystanders_.try_emplace(subject, Bystanders{now}).first->second.offers[holder] = {size_max, since};
  }
  return is_new;
}

void Downloads::begin(Source source, Transfer fresh, Instant now) {
  const auto [transfer, is_new] = transfers_.try_emplace(source, std::move(fresh));
  if (is_new) ask(source, transfer->second, now);
}

void Downloads::ask(Source source, Transfer& transfer, Instant now) {
  transfer.asked_until = transfer.received + window_of(source.first);
  transfer.asked_at = now;
  outbox_.send(source.second, FragmentRequest{source.first, transfer.received, transfer.since});
}

// A liar could send for ever, or always be the first to offer. So one of the others is drawn by lot, several
// times within the lease for which a node that starts waits for its roster.
void Downloads::call_on_bystanders(Instant now) {
  std::erase_if(bystanders_, [&](const auto& entry) {
    const auto& [since, offers] = entry.second;
    if (now - since < context_.periods.exchange()) return false;
    const auto drawn = std::next(offers.begin(), static_cast<std::ptrdiff_t>(random_.below(offers.size())));
    const auto& [holder, offer] = *drawn;
    const bool is_spared = may_spare(entry.first, now);
    if (context_.is_peer(holder) && !would_crowd_out(entry.first, offer.size_max, now))
      begin({entry.first, holder},
            {.size_max = offer.size_max, .since = offer.since, .is_drawn = true, .is_spared = is_spared},
            now);
    return true;
  });
}

// Many copies of a long chain of rosters would push each other out before any is whole. But the drawing must
// go on, or a liar could hold off a short one. So one that was drawn is spared, for as long as it gets on.
bool Downloads::may_spare(Subject subject, Instant now) {
  if (subject.kind != Subject::Kind::kRoster) return false;
  bool is_taken = false;
  for (auto& [source, transfer] : transfers_) {
    transfer.is_spared &= now < transfer.window_filled_at + context_.periods.lease();
    is_taken |= transfer.is_spared;
  }
  return !is_taken;
}

// Many copies of a large floor would push each other out before any is whole. So where they may not all fit,
// one that was drawn is enough for as long as it gets on.
bool Downloads::would_crowd_out(Subject subject, std::size_t size_max, Instant now) const {
  if (!has_own_room(subject)) return false;
  std::size_t further_copies_bytes = size_max;
  bool gets_on = false;
  std::optional<Subject> last;
  for (const auto& [source, transfer] : transfers_) {
    if (std::exchange(last, source.first) == source.first && has_own_room(source.first))
      further_copies_bytes += transfer.size_max;
    gets_on |= source.first == subject && transfer.is_drawn &&
               now < transfer.window_filled_at + context_.periods.exchange();
  }
  return gets_on && further_copies_bytes > kHeldBytesMax;
}

void Downloads::serve(MemberId peer, const FragmentRequest& request, std::uint64_t version,
                      ByteView document) {
  std::size_t& served = served_bytes_[peer];
  if (served > kServedBytesMax) return;
  for (std::size_t from = request.from;
       from < document.size() && from < request.from + window_of(request.subject); from += kFragmentBytes) {
    const ByteView part = document.subspan(from, std::min(kFragmentBytes, document.size() - from));
    served += part.size();
    outbox_.send(peer, Fragment{request.subject, version, document.size(), from, {part.begin(), part.end()}});
  }
}

std::optional<Bytes> Downloads::on_fragment(MemberId peer, const Fragment& fragment, Instant now) {
  const auto found = transfers_.find({fragment.subject, peer});
  if (found == transfers_.end()) return std::nullopt;
  Transfer& transfer = found->second;
  if (fragment.from != transfer.received || fragment.size > transfer.size_max ||
      fragment.from + fragment.bytes.size() > fragment.size)
    return std::nullopt;
  if (fragment.from > 0 && fragment.version != transfer.version) {
    transfers_.erase(found);
    return std::nullopt;
  }
  if (!transfer.skimmer && fragment.size > room_for(fragment.subject, transfer)) transfer.skimmer.emplace();
  transfer.version = fragment.version;
  transfer.received += fragment.bytes.size();
  transfer.bytes.insert(transfer.bytes.end(), fragment.bytes.begin(), fragment.bytes.end());
  const bool is_last = transfer.received >= fragment.size;
  if (transfer.skimmer) transfer.skimmer->skim(transfer.bytes, is_last);
  if (is_last) {
    Transfer ended = std::move(transfers_.extract(found).mapped());
    if (!ended.skimmer) return std::move(ended.bytes);
    on_skimmed({fragment.subject, peer}, ended, now);
    return std::nullopt;
  }
  if (fragment.bytes.size() == kFragmentBytes) transfer.silences = 0;
  if (transfer.received < transfer.asked_until) return std::nullopt;
  transfer.window_filled_at = now;
  ask(found->first, transfer, now);
  keep_to_memory();
  return std::nullopt;
}

void Downloads::on_skimmed(Source source, const Transfer& skimmed, Instant now) {
  const MemberId origin = source.first.origin;
  const std::optional<ledger::Seal>& seal = skimmed.skimmer->seal();
  if (!seal || !seal->signed_by(context_.network, keys_at(*context_.roster, origin, seal->height))) {
    ++outbox_.counters.malformed_messages;
    return;
  }
  signed_bytes_[origin] = std::max(signed_bytes_.of(origin), skimmed.skimmer->numbers_bytes());
  // One that is padded stays too large, and its holder would keep its turn for ever.
  if (skimmed.follows_skim) return;
  begin(source,
        {.size_max = skimmed.size_max,
         .since = skimmed.since,
         .window_filled_at = now,
         .is_drawn = skimmed.is_drawn,
         .follows_skim = true},
        now);
}

// A stream's numbers may have grown by a quarter meanwhile.
std::size_t Downloads::room_for(Subject subject, const Transfer& transfer) const {
  if (!is_checkpoint(subject)) return transfer.size_max;
  constexpr std::size_t kLeast = 8 << 10;
  const std::size_t on_trust = std::max(kLeast, kHeldBytesMax / (2 * context_.id_limit));
  return std::min(transfer.size_max, on_trust + signed_bytes_.of(subject.origin) * 5 / 4);
}

// There is room for one checkpoint of each stream besides, and for one parcel of orphans.
std::size_t Downloads::held_bytes_max() const {
  std::size_t bytes = kHeldBytesMax;
  std::optional<Subject> last;
  for (const auto& [source, transfer] : transfers_) {
    const Subject subject = source.first;
    if (std::exchange(last, subject) != subject && has_own_room(subject))
      bytes += room_for(subject, transfer);
  }
  return bytes;
}

// Liars could each keep documents open that never end. No holder has room for more than one checkpoint
// besides the common room. If all together hold too much, whoever holds most loses, but former members go
// first.
void Downloads::keep_to_memory() {
  std::map<MemberId, std::size_t> held, checkpoint_max;
  std::size_t total = 0;
  for (const auto& [source, transfer] : transfers_) {
    const auto& [subject, holder] = source;
    (transfer.is_spared ? total : held[holder]) += transfer.bytes.size();
    if (has_own_room(subject))
      checkpoint_max[holder] = std::max(checkpoint_max[holder], room_for(subject, transfer));
  }
  for (auto& [holder, bytes] : held) {
    while (bytes > kHeldBytesMax + checkpoint_max[holder]) bytes -= drop_shortest(holder);
    total += bytes;
  }
  while (total > held_bytes_max()) {
    auto& [greediest, bytes] = *std::ranges::max_element(held, {}, [&](const auto& it) {
      return std::pair{it.second > 0 && !context_.is_peer(it.first), it.second};
    });
    const std::size_t freed = drop_shortest(greediest);
    bytes -= freed;
    total -= freed;
  }
}

std::size_t Downloads::drop_shortest(MemberId holder) {
  const auto shortest = std::ranges::min_element(transfers_, {}, [holder](const auto& it) {
    const Transfer& transfer = it.second;
    const bool may_go = it.first.second == holder && !transfer.bytes.empty() && !transfer.is_spared;
    return may_go ? transfer.bytes.size() : SIZE_MAX;
  });
  return transfers_.extract(shortest).mapped().bytes.size();
}

void Downloads::tick(Instant now) {
  served_bytes_.clear();
  const Duration patience = context_.periods.heartbeat + context_.periods.round_trip;
  std::erase_if(transfers_, [&](const auto& entry) {
    const Transfer& transfer = entry.second;
    const auto& [subject, holder] = entry.first;
    return (!context_.is_peer(holder) && subject.kind != Subject::Kind::kRoster) ||
           (now - transfer.asked_at > patience && transfer.silences >= kSilencesMax);
  });
  for (auto& [source, transfer] : transfers_) {
    if (now - transfer.asked_at <= patience) continue;
    ++transfer.silences;
    ask(source, transfer, now);
  }
  keep_to_memory();
  call_on_bystanders(now);
}

}  // namespace tallyrun::custody
