#include "custody/ordering/cut_fetcher.h"

namespace tallyrun::custody {
namespace {

constexpr Subject kCuts{Subject::Kind::kCuts};
constexpr std::size_t kPageBytesMax = 1 << 20;

}  // namespace

std::size_t CutFetcher::enough() const {
  return std::min(
      {context_.roster->weak_quorum(), context_.other_voters.size(), enough_elders().value_or(SIZE_MAX)});
}

// A network that has grown may have fewer voters with a cut than its weak quorum. A newcomer then goes by
// that of the roster before its admission. Those may be hostile by now, so a quorum must have answered, in
// which nobody else has a cut.
std::optional<std::size_t> CutFetcher::enough_elders() const {
  if (!is_newcomer_ || log_.last() > 0 || replies_.size() < context_.quorum_peers) return std::nullopt;
  const ledger::Roster& before = context_.roster_before_admission();
  const auto is_elder_or_blank = [&](const auto& reply) {
    const ledger::Member* then = before.find(reply.first);
    return reply.second.last == 0 || (then != nullptr && then->voter);
  };
  if (!std::ranges::all_of(replies_, is_elder_or_blank)) return std::nullopt;
  return before.weak_quorum();
}

void CutFetcher::seek_recent_cut(bool is_newcomer, Instant now) {
  is_newcomer_ = is_newcomer;
  if (now < ask_at_) return;
  ask_at_ = now + context_.periods.exchange() / 2;
  if (now >= choose_at_ || query_.number <= log_.last()) {
    std::vector<std::uint64_t> lasts;
    for (const auto& [voter, reply] : replies_) lasts.push_back(reply.last);
    query_ = {quorum::reached_by(enough(), std::move(lasts))};
    replies_.clear();
    choose_at_ = now + 2 * context_.periods.exchange();
  }
  for (const MemberId voter : context_.other_voters) outbox_.send(voter, query_);
}

void CutFetcher::seek_stable_cut(Instant now) {
  const std::optional<MemberId> peer =
      now >= stable_at_ ? context_.random_live_peer(random_, now) : std::nullopt;
  if (peer && downloads_.fetch(kCuts, *peer, kPageBytesMax, now, StableCut::kRequest))
    stable_at_ = now + context_.periods.exchange() / 2;
}

// One from before the governors resumed the order may have a higher number, but has an earlier slot.
bool CutFetcher::is_ahead(const order::Page& page) const {
  return page.last.number > log_.last() && page.last.slot > log_.last_slot();
}

void CutFetcher::fill_gap(const order::Page& page) {
  gap_end_.reset();
  context_.run(
      Executor::kReplicaUpkeep, [&log = log_, page] { return log.fill_gap(page); },
      [this, page](const absl::Status& filed, Instant now) {
        if (filed.ok()) events_.on_filled(now);
        if (absl::IsFailedPrecondition(filed)) events_.on_contradicted(page);
      });
}

void CutFetcher::seek_page(const order::Milestone& end, Instant now) {
  gap_end_ = end;
  if (const std::optional<MemberId> peer = context_.random_live_peer(random_, now))
    downloads_.fetch(kCuts, *peer, kPageBytesMax, now, end.number);
}

void CutFetcher::on_reply(MemberId voter, const CutReply& reply, Instant now) {
  if (ask_at_ == kLongAgo || !context_.is_voter(voter) || reply.query != query_) return;
  replies_[voter] = reply;
  lasts_[voter] = reply.last;
  if (query_.number <= log_.last() || reply.page == ledger::Digest{}) return;
  const auto agrees = [&](const auto& other) { return other.second.page == reply.page; };
  if (std::cmp_less(std::ranges::count_if(replies_, agrees), enough())) return;
  vouched_ = reply.page;
  // One page is fetched at a time, and a request for a stable one that the peer lacks would always be first.
  stable_at_ = now + context_.periods.lease();
  downloads_.fetch(kCuts, voter, kPageBytesMax, now, query_.number);
}

std::vector<MemberId> CutFetcher::provers(Instant now) const {
  std::vector<MemberId> voters = context_.other_voters;
  std::erase_if(voters, [&](MemberId voter) {
    return !context_.carrier.is_live(voter, now) ||
           (lasts_.contains(voter) && lasts_.at(voter) <= log_.last());
  });
  if (voters.size() < enough()) voters.clear();
  return voters;
}

void CutFetcher::on_fetched(ByteView document) {
  std::optional<order::Page> page = order::parse_page(context_.network, document);
  if (page && ledger::sha256(document) == vouched_ && is_ahead(*page)) {
    events_.on_ahead(*page);
  } else if (page && page->milestones.back() == gap_end_ &&
             (page->is_full() || (page->milestones.size() > 1 && short_ends_.contains(page->last.number)))) {
    fill_gap(*page);
  } else if (auto stable = order::parse_stable_page(context_.network, document);
             stable && is_ahead(stable->page)) {
    stable_.verify(*std::move(stable), [this](const order::Page& proven) {
      if (is_ahead(proven)) events_.on_ahead(proven);
    });
  }
}

void CutFetcher::on_query(MemberId peer, const CutQuery& query) {
  // A node that is astray has nothing to give, but its cuts may still stand against another resumption.
  if (log_.is_astray())
    return outbox_.send(peer, CutReply{.query = query, .slot = log_.last_slot(), .lacks_page = true});
  outbox_.send(peer, CutReply{query, log_.last(), log_.digest_at(query.number).value_or(ledger::Digest{}),
                              log_.last_slot(), !log_.has_page(query.number)});
}

void CutFetcher::on_request(MemberId peer, const FragmentRequest& request) {
  if (log_.is_astray() || !serving_.insert(peer).second) return;
  context_.run(
      Executor::kReads,
      [&log = log_, &stable = stable_, last = request.since] {
        return last == StableCut::kRequest ? Slice::adopt(stable.encoded()) : log.encoded_page(last);
      },
      [this, peer, request](const Slice& page, Instant) {
        serving_.erase(peer);
        downloads_.serve(peer, request, request.since, page.view());
      });
}

}  // namespace tallyrun::custody
