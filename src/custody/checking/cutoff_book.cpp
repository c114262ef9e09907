#include "custody/checking/cutoff_book.h"

namespace tallyrun::custody {
namespace {

using Certificates = std::vector<Certificate>;

// They are too large for the memory, which is written every second.
std::string record_of(MemberId origin) { return fmt::format("certificates-{}", index_of(origin)); }

}  // namespace

CutoffBook::CutoffBook(const Context& context, Outbox& outbox, Random& random, Kept<&Memory::cutoffs> memory,
                       Downloads& downloads, const Replicator& replicator, const Floors& floors)
    : context_{context},
      outbox_{outbox},
      random_{random},
      memory_{memory},
      downloads_{downloads},
      replicator_{replicator},
      floors_{floors} {
  for (const ledger::Member* member : context_.roster->everybody()) {
    const absl::StatusOr<Bytes> record = context_.archive.get(record_of(member->id));
    if (record.ok()) certificates_[member->id] = *record;
    if (absl::IsDataLoss(record.status())) damaged_.insert(member->id);
  }
}

bool CutoffBook::dismisses(const Fork& fork) const {
  return fork.spans_incarnations() && (is_void(fork.one) || is_void(fork.other));
}

void CutoffBook::exchange(MemberId origin, MemberId peer, ledger::Incarnation proposed) {
  outbox_.send(peer, CutoffNews{origin, of(origin), /*wants_reply=*/true, proposed});
}

void CutoffBook::on_news(MemberId peer, const CutoffNews& news, Instant now) {
  const MemberId origin = news.origin;
  if (!context_.roster->find_present_or_former(origin) || news.cutoffs.is_final.size() > Cutoffs::kCountMax)
    return;
  merge(origin, news.cutoffs, now);
  if (context_.is_voter(peer)) hear(peer, origin, news.cutoffs, now);
  if (news.wants_reply) outbox_.send(peer, CutoffNews{origin, of(origin)});
  if (peer == origin && news.proposed != 0) {
    owed_[origin] = news.proposed;
    on_stored();
  }
  const auto has_more = [&](const auto& entry) {
    return entry.second && wants_certificate(origin, entry.first);
  };
  if (std::ranges::none_of(news.cutoffs.is_final, has_more) || fetched_.contains({origin, peer})) return;
  constexpr std::size_t kBytesPerMember = 32 + sizeof(ledger::Signature);
  const std::size_t size_max = Cutoffs::kCountMax * (context_.id_limit + 1) * kBytesPerMember;
  if (downloads_.fetch({Subject::Kind::kCertificates, origin}, peer, size_max, now))
    fetched_.emplace(origin, peer);
}

// A forgery ends it, so that it costs one check.
void CutoffBook::merge(MemberId origin, const Cutoffs& theirs, Instant now) {
  if (theirs.withdrawal.through > of(origin).withdrawal.through) {
    if (!is_signed(origin, theirs.withdrawal)) return;
    apply(origin, theirs.withdrawal, now);
  }
  for (const auto& [cutoff, final] : theirs.is_final) {
    const Cutoffs& ours = of(origin);
    if (cutoff.incarnation <= ours.withdrawal.through || ours.is_final.contains(cutoff)) continue;
    const bool can_make_room = origin == context_.self && context_.signing_key() != nullptr;
    if ((ours.is_final.size() >= Cutoffs::kCountMax && !can_make_room) || !is_signed(origin, cutoff)) return;
    add(origin, cutoff, now);
  }
}

void CutoffBook::add(MemberId origin, const Cutoff& cutoff, Instant now) {
  std::map<Cutoff, bool>& is_final = memory_.change(now)[origin].is_final;
  is_final.emplace(cutoff, false);
  if (is_final.size() > Cutoffs::kCountMax) withdraw(is_final.begin()->first.incarnation, now);
}

void CutoffBook::apply(MemberId origin, const Withdrawal& withdrawal, Instant now) {
  Cutoffs& cutoffs = memory_.change(now)[origin];
  cutoffs.withdrawal = withdrawal;
  std::erase_if(cutoffs.is_final,
                [&](const auto& entry) { return entry.first.incarnation <= withdrawal.through; });
}

void CutoffBook::withdraw(ledger::Incarnation through, Instant now) {
  const ledger::SigningKey* key = context_.signing_key();
  if (key == nullptr || through <= of(context_.self).withdrawal.through) return;
  Withdrawal withdrawal{through};
  withdrawal.signature = key->sign(withdrawal.digest(*context_.roster, context_.self));
  apply(context_.self, withdrawal, now);
  tell_everybody();
}

void CutoffBook::on_stored() {
  std::erase_if(owed_, [&](const auto& entry) {
    const auto& [origin, incarnation] = entry;
    if (memory_.keeper().stored().cutoffs_of(origin) != of(origin)) return false;
    countersign(origin, incarnation);
    return true;
  });
}

// A newer roster may have a member whom the origin does not ask.
void CutoffBook::countersign(MemberId origin, ledger::Incarnation incarnation) {
  const auto found = of(origin).is_final.lower_bound(Cutoff{incarnation});
  const ledger::SigningKey* key = context_.signing_key();
  if (found == of(origin).is_final.end() || key == nullptr) return;
  const Cutoff& cutoff = found->first;
  if (replicator_.taken(origin).height <= cutoff.height && context_.roster->version <= cutoff.roster_version)
    outbox_.send(origin, Countersignature{key->sign(cutoff.digest_to_countersign(*context_.roster, origin))});
}

bool CutoffBook::is_provisional(MemberId origin, const Cutoff& cutoff) const {
  const auto found = of(origin).is_final.find(cutoff);
  return found != of(origin).is_final.end() && !found->second;
}

bool CutoffBook::wants_certificate(MemberId origin, const Cutoff& cutoff) const {
  return damaged_.contains(origin) ? of(origin).is_final.contains(cutoff) : is_provisional(origin, cutoff);
}

void CutoffBook::hear(MemberId voter, MemberId origin, const Cutoffs& theirs, Instant now) {
  std::map<Cutoff, std::set<MemberId>>& final_for = final_for_[origin];
  std::erase_if(final_for, [&](const auto& entry) { return !is_provisional(origin, entry.first); });
  for (const auto& [cutoff, final] : theirs.is_final) {
    if (!final || !is_provisional(origin, cutoff) || !cutoff.can_be_final(*context_.roster)) continue;
    final_for[cutoff].insert(voter);
    if (final_for[cutoff].size() >= context_.roster->weak_quorum())
      memory_.change(now)[origin].is_final[cutoff] = true;
  }
}

ByteView CutoffBook::certificates(MemberId origin) const { return certificates_.of(origin); }

void CutoffBook::on_fetched(MemberId origin, ByteView document) {
  Certificates offered = parse_struct<Certificates>(document).value_or(Certificates{});
  if (offered.size() > Cutoffs::kCountMax) return;
  std::erase_if(offered, [&](const Certificate& it) { return !wants_certificate(origin, it.cutoff); });
  context_.run(
      Executor::kBulk,
      [roster = context_.roster, origin, offered = std::move(offered)]() mutable {
        std::erase_if(offered, [&](const Certificate& it) { return !it.is_valid(*roster, origin); });
        // Padding would make the document too long to pass on.
        for (Certificate& it : offered) {
          std::erase_if(it.countersignatures,
                        [&](const auto& entry) { return !roster->find_present_or_former(entry.first); });
        }
        return std::move(offered);
      },
      [this, origin, roster = context_.roster](Certificates valid, Instant now) {
        if (roster != context_.roster) return;
        for (Certificate& certificate : valid) keep(origin, std::move(certificate), now);
        if (!valid.empty()) damaged_.erase(origin);
      });
}

void CutoffBook::publish(Certificate certificate, Instant now) {
  keep(context_.self, std::move(certificate), now);
  tell_everybody();
}

// If there is no room for it, or the write fails, this node can only give its word. Others can show it.
void CutoffBook::keep(MemberId origin, Certificate certificate, Instant now) {
  if (!wants_certificate(origin, certificate.cutoff)) return;
  Certificates all = parse_struct<Certificates>(certificates(origin)).value_or(Certificates{});
  std::erase_if(all, [&](const Certificate& it) {
    return it.cutoff == certificate.cutoff || !of(origin).is_final.contains(it.cutoff);
  });
  memory_.change(now)[origin].is_final[certificate.cutoff] = true;
  all.push_back(std::move(certificate));
  Bytes encoded = encode_struct(all);
  std::size_t total = encoded.size();
  for (const auto& [other, kept] : certificates_) total += other == origin ? 0 : kept.size();
  if (origin != context_.self && total > context_.settings.certificate_bytes) return;
  store(origin, std::move(encoded));
}

void CutoffBook::store(MemberId origin, Bytes certificates) {
  certificates_[origin] = std::move(certificates);
  context_.run(
      Executor::kSync,
      [&archive = context_.archive, origin, record = certificates_[origin]] {
        return archive.put(record_of(origin), record);
      },
      [](const absl::Status&, Instant) {});
}

void CutoffBook::tell_everybody() {
  for (const MemberId peer : context_.peers) outbox_.send(peer, CutoffNews{context_.self, of(context_.self)});
}

void CutoffBook::follow_roster(Instant now) {
  final_for_ = {};
  forget_retired(now);
  reopen_lapsed(now);
}

void CutoffBook::reopen_lapsed(Instant now) {
  for (const auto& [origin, known] : std::map{memory_.latest()}) {
    for (const auto& [cutoff, final] : known.is_final) {
      if (final && !cutoff.can_be_final(*context_.roster))
        memory_.change(now)[origin].is_final[cutoff] = false;
    }
  }
}

// A key that is retired may have been a thief's. All that its owner has said lapses with it.
void CutoffBook::forget_retired(Instant now) {
  for (const auto& [origin, known] : std::map{memory_.latest()}) {
    if (!has_given_up_keys(*context_.roster, origin)) continue;
    Cutoffs cutoffs = known;
    if (!is_signed(origin, cutoffs.withdrawal)) cutoffs.withdrawal = {};
    std::erase_if(cutoffs.is_final,
                  [&, id = origin](const auto& entry) { return !is_signed(id, entry.first); });
    if (cutoffs != known) memory_.change(now)[origin] = std::move(cutoffs);
  }
}

void CutoffBook::tick(Instant now) {
  if (now >= fetch_again_at_) {
    fetch_again_at_ = now + context_.periods.lease() / 2;
    fetched_.clear();
  }
  // The damage goes at once, since the certificates may have lapsed, or nobody else may have them.
  for (const MemberId origin : damaged_) {
    if (certificates(origin).empty()) store(origin, encode_struct(Certificates{}));
  }
  if (is_refuted(context_.self)) withdraw(of(context_.self).last_incarnation(), now);
  if (now < gossip_at_ || memory_.latest().empty()) return;
  gossip_at_ = now + context_.periods.background();
  // The origin may have adopted the block that waits there, and not know of the cutoff any more.
  for (const auto& [origin, cutoffs] : memory_.latest()) {
    if (context_.is_peer(origin) && replicator_.is_at_gate(origin)) exchange(origin, origin);
  }
  const auto drawn = static_cast<std::ptrdiff_t>(random_.below(memory_.latest().size()));
  if (const std::optional<MemberId> peer = context_.random_live_peer(random_, now))
    exchange(std::next(memory_.latest().begin(), drawn)->first, *peer);
}

}  // namespace tallyrun::custody
