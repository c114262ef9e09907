#include "lab/member/custodian.h"

#include "custody/state/periods.h"
#include "streams/carrier.h"

namespace tallyrun::lab::member {

using custody::Subject;

Bytes Custodian::note(const ledger::Tip& held, Instant now) {
  propose(now);
  custody::Note note{.roster_version = roster_.version,
                     .pulse = {kIncarnation, 1},
                     .floor = floor_.checkpoint.tip.height,
                     .proposal = proposal_ ? proposal_->tip.height : 0,
                     .settled = true,
                     .echo = heard_ ? heard_->pulse : custody::Pulse{},
                     .held = ledger::Reach::at(held),
                     .consumed = held.next_sequence};
  if (heard_ && heard_->wants_saved) note.saved = own_.end().next_sequence;
  note.is_witness = !is_ready();
  return custody::encode(note);
}

std::vector<Bytes> Custodian::on_note(ByteView bytes) {
  const std::optional<custody::Note> note = custody::parse_note(bytes);
  if (!note) return {};
  heard_ = note;
  std::vector<Bytes> questions;
  if (note->proposal > note->floor)
    questions.push_back(custody::encode(custody::FragmentRequest{{Subject::Kind::kProposal, kNode}}));
  if (proposal_) questions.push_back(custody::encode(custody::KeepingQuery{{proposal_->origin}}));
  return questions;
}

// With one producer, a proposal fits one fragment.
void Custodian::sign(const custody::Fragment& proposal) {
  if (const absl::StatusOr<ledger::Checkpoint> checkpoint = ledger::parse_checkpoint(proposal.bytes);
      checkpoint.ok())
    signed_ = {checkpoint->tip.mark, own_.keys().member.sign(checkpoint->digest(roster_.network))};
}

// It has released and keeps all, and has taken every floor.
Bytes Custodian::answer(const custody::KeepingQuery& query) const {
  custody::Keeping keeping{.incarnation = kIncarnation, .proposal = signed_, .roster = roster_mark_};
  for (const MemberId origin : query.origins) keeping.words[origin] = {UINT64_MAX, UINT64_MAX, UINT64_MAX};
  return custody::encode(keeping);
}

// As often as a real origin would.
void Custodian::propose(Instant now) {
  const ledger::Tip& last = waypoints_.empty() ? floor_.checkpoint.tip : waypoints_.back().checkpoint.tip;
  const Duration period = custody::Periods{.round_trip = 300ms}.checkpoint(
      roster_.retention, roster_.members.size(), own_.end().offset - last.offset);
  if (own_.end().height > last.height && (waypoints_.empty() || now - waypoints_.back().at >= period))
    waypoints_.push_back({own_.checkpoint(), now});
  if (proposal_) return;
  for (; waypoints_.size() > 1 && now - waypoints_.front().at > roster_.retention; waypoints_.pop_front())
    proposal_ = waypoints_.front().checkpoint;
}

std::vector<Bytes> Custodian::on_message(ByteView bytes) {
  absl::StatusOr<custody::Message> message = custody::parse_message(bytes);
  if (!message.ok()) return {};
  if (const auto* request = std::get_if<custody::FragmentRequest>(&*message)) return fragments_for(*request);
  if (const auto* query = std::get_if<custody::KeepingQuery>(&*message)) return {answer(*query)};
  if (const auto* fragment = std::get_if<custody::Fragment>(&*message)) sign(*fragment);
  if (const auto* keeping = std::get_if<custody::Keeping>(&*message); keeping && keeping->proposal)
    make_floor(keeping->proposal->signature);
  return {};
}

void Custodian::make_floor(const ledger::Signature& nodes) {
  if (!proposal_) return;
  const ledger::Digest digest = proposal_->digest(roster_.network);
  if (!ledger::is_signed_by_voter(roster_, kNode, digest, nodes)) return;
  floor_ = {*std::exchange(proposal_, std::nullopt), {{kNode, nodes}}};
  for (const MemberId voter : roster_.voters()) {
    if (voter != kNode && !floor_.counts(roster_))
      floor_.signatures[voter] = streams_[index_of(voter)]->keys().member.sign(digest);
  }
}

std::vector<Bytes> Custodian::fragments_for(const custody::FragmentRequest& request) const {
  constexpr std::size_t kFragmentBytes = streams::kMessageBytesMax - 40;
  const bool is_floor = request.subject.kind == Subject::Kind::kFloor;
  if (is_floor ? request.subject.origin != floor_.checkpoint.origin : !proposal_) return {};
  const Bytes document = is_floor ? ledger::encode(floor_) : ledger::encode(*proposal_);
  const std::uint64_t version = (is_floor ? floor_.checkpoint : *proposal_).tip.height;
  std::vector<Bytes> fragments;
  for (std::size_t from = request.from; from < document.size(); from += kFragmentBytes) {
    const ByteView part = ByteView{document}.subspan(from, std::min(kFragmentBytes, document.size() - from));
    fragments.push_back(custody::encode(
        custody::Fragment{request.subject, version, document.size(), from, {part.begin(), part.end()}}));
  }
  return fragments;
}

}  // namespace tallyrun::lab::member
