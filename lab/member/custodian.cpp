#include "lab/member/custodian.h"

#include "streams/carrier.h"

namespace tallyrun::lab::member {

using Kind = custody::Subject::Kind;

Bytes Custodian::note(const ledger::Tip& held, Instant now) {
  waypoints_.push_back({own_.sent().offset, now});
  while (now - waypoints_.front().at > roster_.retention) waypoints_.pop_front();
  custody::Note note{.roster_version = roster_.version,
                     .pulse = {kIncarnation, 1},
                     .floor = floors_.list.of(self_).tip.height,
                     .watermarks = watermarks_.list.version.counter,
                     .floors = roster_.find(self_)->voter ? floors_.list.version.counter : 0,
                     .settled = true,
                     .echo = heard_ ? heard_->pulse : custody::Pulse{},
                     .held = ledger::Reach::at(held),
                     .consumed = held.next_sequence,
                     .watermarks_held = watermarks_.list.version.counter};
  if (heard_ && heard_->wants_saved) note.saved = own_.end().next_sequence;
  note.is_witness = !is_ready();
  return custody::encode(note);
}

std::vector<Bytes> Custodian::on_note(ByteView bytes) {
  const std::optional<custody::Note> note = custody::parse_note(bytes);
  if (!note) return {};
  heard_ = note;
  std::vector<Bytes> questions;
  const auto ask = [&](Kind kind, const auto& echo) {
    questions.push_back(custody::encode(custody::FragmentRequest{{kind, kNode}, echo.arriving.size()}));
  };
  // The node counts its watermarks only for voters.
  if (note->watermarks > watermarks_.list.version.counter || !roster_.find(self_)->voter)
    ask(Kind::kWatermarks, watermarks_);
  if (note->floors > floors_.list.version.counter) ask(Kind::kFloors, floors_);
  return questions;
}

template <typename List>
void Custodian::take(Echo<List>& echo, const custody::Fragment& fragment) {
  if (std::exchange(echo.arriving_version, fragment.version) != fragment.version) echo.arriving.clear();
  if (fragment.from != echo.arriving.size()) return;
  echo.arriving.insert(echo.arriving.end(), fragment.bytes.begin(), fragment.bytes.end());
  if (echo.arriving.size() < fragment.size) return;
  std::optional<List> list = ledger::parse_list<List>(std::exchange(echo.arriving, {}));
  if (!list || list->version.counter == echo.list.version.counter) return;
  list->signer = self_;
  list->version.epoch = kIncarnation;
  list->signature = own_.keys().member.sign(list->digest(roster_.network));
  echo.encoded = encode(echo.list = *std::move(list));
}

std::vector<Bytes> Custodian::on_message(ByteView bytes) {
  absl::StatusOr<custody::Message> message = custody::parse_message(bytes);
  if (!message.ok()) return {};
  if (const auto* request = std::get_if<custody::FragmentRequest>(&*message)) return fragments_for(*request);
  if (const auto* fragment = std::get_if<custody::Fragment>(&*message))
    fragment->subject.kind == Kind::kFloors ? take(floors_, *fragment) : take(watermarks_, *fragment);
  return {};
}

std::vector<Bytes> Custodian::fragments_for(const custody::FragmentRequest& request) const {
  constexpr std::size_t kFragmentBytes = streams::kMessageBytesMax - 40;
  const auto [kind, signer] = request.subject;
  if (signer != self_ || (kind != Kind::kFloors && kind != Kind::kWatermarks)) return {};
  const Bytes& document = kind == Kind::kFloors ? floors_.encoded : watermarks_.encoded;
  const std::uint64_t version =
      (kind == Kind::kFloors ? floors_.list.version : watermarks_.list.version).counter;
  std::vector<Bytes> fragments;
  for (std::size_t from = request.from; from < document.size(); from += kFragmentBytes) {
    const ByteView part = ByteView{document}.subspan(from, std::min(kFragmentBytes, document.size() - from));
    fragments.push_back(custody::encode(
        custody::Fragment{request.subject, version, document.size(), from, {part.begin(), part.end()}}));
  }
  return fragments;
}

}  // namespace tallyrun::lab::member
