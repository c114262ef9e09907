#include "custody/checking/census.h"

namespace tallyrun::custody {

void Census::take(MemberId origin, OnCopies on_copies, Instant now) {
  constexpr std::size_t kCountsMax = 4;
  if (context_.roster->find_present_or_former(origin) == nullptr)
    return on_copies(absl::NotFoundError("there is no such member"));
  if (counts_.size() == kCountsMax)
    return on_copies(absl::ResourceExhaustedError("too many comparisons are under way; ask again"));
  const ChainQuery query{origin, Landmark::at(tip_of(origin))};
  counts_.push_back({query, now + context_.periods.lease(), std::move(on_copies)});
  ask(counts_.back());
}

// What it has not synced of its own stream may yet be refused.
ledger::Tip Census::tip_of(MemberId origin) const {
  const store::Extent extent = context_.archive.extent(origin);
  return origin == context_.self ? extent.durable : extent.end;
}

void Census::ask(const Count& count) {
  for (const MemberId peer : context_.peers) {
    const Answer& answer = count.answers.of(peer);
    if (!answer.is_final) outbox_.send(peer, count.query);
    if (answer.is_in_doubt && answer.check) outbox_.send(peer, *answer.check);
  }
}

void Census::on_chain_reply(MemberId peer, const ChainReply& reply) {
  const Landmark& held = reply.query.landmark;
  const bool differs = reply.instead && reply.instead->height == held.height &&
                       reply.instead->hash(context_.network) != held.hash;
  for (Count& count : counts_) {
    Answer& answer = count.answers[peer];
    if (answer.is_in_doubt && reply.query == answer.check) {
      answer.is_in_doubt = false;
      answer.is_astray = differs || (!reply.agrees && reply.synced == answer.synced);
    } else if (reply.query == count.query && !answer.is_final) {
      answer = {.synced = reply.synced,
                .is_astray = differs,
                .is_final = notes_.of(peer).roster_version >= context_.roster->version};
      answer.is_in_doubt = answer.is_final && !reply.agrees && !reply.instead &&
                           reply.synced <= tip_of(count.query.origin).offset;
      if (answer.is_in_doubt) find_check(count.query, peer, reply.synced);
    }
  }
}

// A copy that ends where no block does is of another history. Where this copy is trimmed or damaged, nothing
// can be compared.
void Census::find_check(const ChainQuery& query, MemberId peer, Offset synced) {
  context_.run(
      context_.reads_of(query.origin),
      [&archive = context_.archive, origin = query.origin, synced] { return archive.tip_at(origin, synced); },
      [this, query, peer, synced](const absl::StatusOr<ledger::Tip>& tip, Instant) {
        for (Count& count : counts_) {
          Answer& answer = count.answers[peer];
          if (count.query != query || !answer.is_in_doubt || answer.synced != synced) continue;
          if (tip.ok()) answer.check = {query.origin, Landmark::at(*tip)};
          answer.is_astray = absl::IsNotFound(tip.status());
          answer.is_in_doubt = tip.ok();
        }
      });
}

Copies Census::result_of(const Count& count) const {
  Copies copies{tip_of(count.query.origin)};
  for (const MemberId peer : context_.peers) {
    const Answer& answer = count.answers.of(peer);
    if (answer.is_astray) {
      copies.astray.push_back(peer);
    } else if (answer.synced > copies.tip.offset) {
      copies.ahead.push_back(peer);
    } else if (!answer.is_final || answer.is_in_doubt) {
      copies.silent.push_back(peer);
    } else if (answer.synced < copies.tip.offset) {
      copies.behind.push_back(peer);
    }
  }
  return copies;
}

void Census::tick(Instant now) {
  const auto is_live = [&](MemberId peer) { return context_.carrier.is_live(peer, now); };
  for (auto count = counts_.begin(); count != counts_.end();) {
    Copies copies = result_of(*count);
    if (now < count->ends_at && (!copies.ahead.empty() || std::ranges::any_of(copies.silent, is_live))) {
      ask(*count++);
      continue;
    }
    count->on_copies(std::move(copies));
    count = counts_.erase(count);
  }
}

}  // namespace tallyrun::custody
