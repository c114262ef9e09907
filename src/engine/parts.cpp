#include "engine/parts.h"

#include "base/codec.h"

namespace tallyrun::engine {
namespace {

multicast::Group group_of(const ledger::Roster& roster, MemberId self, const custody::Context* context) {
  multicast::Group group{.quorum = roster.commit_quorum(),
                         .receiver_floor = roster.receiver_floor,
                         .lot = Reader{roster.network}.fixed<std::uint64_t>()};
  for (const ledger::Member& member : roster.members)
    group.members.push_back({member.id, member.weight, member.voter});
  // A removed node still calls on the members, which is how it hears of newer rosters.
  for (const ledger::Member& member : roster.former_members)
    member.id == self ? group.members.push_back({self, member.weight}) : group.former.push_back(member.id);
  group.pair_key = std::bind_front(&custody::Context::pair_secret, context);
  return group;
}

}  // namespace

Parts::Parts(const Settings& settings, Host host, std::unique_ptr<store::Archive> opened, Events listener,
             Instant now)
    : events{std::move(listener)},
      archive{std::move(opened)},
      orphan_files{host.files, *archive, settings.store, settings.custody.orphan_bytes},
      cuts{host.files, *archive, settings.store, host.roster->network},
      multicast{settings.multicast, group_of(*host.roster, settings.multicast.self, &context), host.seed,
                now},
      peer_jobs{host.workers},
      context{.settings = settings.custody,
              .self = settings.multicast.self,
              .network = host.roster->network,
              .archive = *archive,
              .carrier = multicast,
              .workers = peer_jobs,
              .keys = std::move(host.keys),
              .roster = host.roster,
              .periods = {multicast.heartbeat_period(), multicast.round_trip_max()}},
      random{~host.seed},
      slate{std::move(host.slate)} {
  context.use(std::move(host.roster));
}

multicast::Group Parts::group() const { return group_of(*context.roster, context.self, &context); }

void Parts::on_saved(const custody::Stored& stored) {
  orderer.on_stored(stored);
  commits.on_saved(stored.blocks);
}

void Parts::on_stored(const custody::Stored& stored) {
  orderer.on_stored(stored);
  commits.on_stored(stored.blocks);
}

ledger::Checkpoint Parts::base_of(MemberId origin) const {
  const ledger::Checkpoint &floor = floors.stored(origin), *foothold = shortcut.taken();
  return origin == context.self && foothold != nullptr && foothold->tip.height > floor.tip.height ? *foothold
                                                                                                  : floor;
}

void Parts::on_block(MemberId origin, const ledger::Tip& tip) {
  footholds.on_block(origin, tip);
  if (checkpoints.on_block(origin, tip)) checkpoints.note(states.checkpoint_at(origin, tip).value());
}

std::optional<ledger::Checkpoint> Parts::checkpoint_at_end(MemberId origin) const {
  const ledger::Tip end = archive->extent(origin).end;
  if (origin != context.self) return states.checkpoint_at(origin, end);
  if (!startup.settled() || !saver.has_checkpoint()) return std::nullopt;
  return saver.checkpoint();
}

absl::Status Parts::check_start_of_order(const ledger::Roster& offered) const {
  if (!offered.commit && offered.parent.digest == context.roster->digest())
    TALLYRUN_TRY(standstill.check(offered));
  return beginning.check_offer(offered);
}

void Parts::on_settling(custody::Startup::Disk disk, Instant now) {
  using enum custody::Startup::Disk;
  if (disk == kOld) ages.on_recovered(now);
  if (!standings.was_proven()) ages.on_doubted(now);
  if (disk == kKept) return;
  replay_point.on_recovered(now);
  checkpoints.forget_from(context.self, archive->extent(context.self).end.height + 1);
}

}  // namespace tallyrun::engine
