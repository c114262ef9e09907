#include "custody/talking/rosters.h"

#include "base/try.h"

namespace tallyrun::custody {
namespace {

constexpr std::string_view kRecord = "roster";
constexpr std::size_t kRosterBytesMax = 4 << 20;

}  // namespace

Rosters::Shared Rosters::newest(const store::Archive& archive, Shared configured) {
  const absl::StatusOr<Bytes> record = archive.get(kRecord);
  if (!record.ok()) return configured;
  absl::StatusOr<ledger::Roster> stored = ledger::parse_roster(*record);
  if (!stored.ok() || !ledger::check_successor(*configured, *stored).ok()) return configured;
  return std::make_shared<const ledger::Roster>(*std::move(stored));
}

absl::Status Rosters::adopt(Shared roster, Instant now) {
  if (*roster == *context_.roster) return absl::OkStatus();
  TALLYRUN_TRY(ledger::check_successor(*context_.roster, *roster));
  context_.use(std::move(roster));
  context_.inform("roster", fmt::format("version {} is in force, with {} members", context_.roster->version,
                                        context_.roster->members.size()));
  encoded_.clear();
  asked_at_.clear();
  unstored_ = true;
  tick();
  on_change_(now);
  return absl::OkStatus();
}

void Rosters::on_heard_of(std::uint64_t version, MemberId holder, Instant now) {
  if (version <= context_.roster->version) return;
  Instant& asked_at = asked_at_.try_emplace(holder, kLongAgo).first->second;
  if (now - asked_at > context_.periods.lease() && parcels_.fetch({}, holder, kRosterBytesMax, now))
    asked_at = now;
}

void Rosters::on_want(MemberId peer, const Want& want) {
  if (encoded_.empty()) encoded_ = ledger::encode(*context_.roster);
  parcels_.serve(peer, want, context_.roster->version, encoded_);
}

void Rosters::on_fetched(MemberId holder, ByteView document, Instant now) {
  absl::StatusOr<ledger::Roster> roster = ledger::parse_roster(document);
  if (roster.ok() && roster->version <= context_.roster->version) return;
  const absl::Status status =
      roster.ok() ? adopt(std::make_shared<const ledger::Roster>(*std::move(roster)), now) : roster.status();
  if (status.ok()) return;
  ++context_.counters.malformed_messages;
  context_.warn("roster",
                fmt::format("{} sent a bad roster: {}", context_.name_of(holder), status.ToString()));
}

void Rosters::tick() {
  if (!std::exchange(unstored_, false)) return;
  context_.run(
      Lane::kSync,
      [&archive = context_.archive, roster = context_.roster] {
        return archive.put(kRecord, ledger::encode(*roster));
      },
      [this](const absl::Status& status, Instant) { unstored_ |= absl::IsResourceExhausted(status); });
}

}  // namespace tallyrun::custody
