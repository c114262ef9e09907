// An honest origin signs two histories only if it has lost a block with its disk, and no start could have
// found the copy that is left. Each such block is marked, so that all others are still judged.
#include "sim/fault/world.h"

namespace tallyrun::sim::fault {

// Whether the origin's last start could not have known of these copies.
bool Oracle::may_replace(const Entry& lost, const std::vector<MemberId>& holders) {
  const MemberId origin = lost.origin();
  Record& own = record(origin);
  // Its holder got it only after it had answered.
  if (lost.brought_back_at > world_.machine(origin).started_at()) return true;
  const auto has_lied = [&](MemberId member) { return record(member).has_lied; };
  const auto was_waived = [&](MemberId member) {
    return own.waived_at.contains(member) && !own.back_in_time.contains(member) &&
           own.waived_at.at(member) >= lost.sealed_at;
  };
  const auto did_not_count = [&](MemberId member) { return has_lied(member) || was_waived(member); };
  // One that was not heard may hand the block on: to a member that is new, has lost its promise, or has not
  // heard from the origin for a lease, or to any if the block's incarnation is above the origin's present
  // one.
  const auto got_it_since = [&](MemberId holder) {
    const bool was_asked = own.heard.contains(holder) ||
                           (own.unheard_at.contains(holder) && own.unheard_at.at(holder) == own.settled_at);
    return !was_asked || record(holder).forgot_at() > world_.machine(origin).started_at() ||
           (lost.stored_at.contains(holder) && lost.stored_at.at(holder) > own.settled_at &&
            (passes_for_new(lost) ||
             std::max(own.disturbed_until, record(holder).cut_off_until) > own.settled_at));
  };
  // A waiver is no excuse once a later start has counted that member's answer.
  const auto is_still_waived = [&](MemberId holder) {
    return was_waived(holder) &&
           (!own.counted_at.contains(holder) || own.counted_at.at(holder) <= own.waived_at.at(holder));
  };
  // No fence holds back a floor, so one may be fetched after the last answer that the origin got. That is
  // half a lease old at most, besides its time on the way.
  const auto has_only_a_new_floor = [&](MemberId holder) {
    return !has_copy(holder, lost) &&
           record(holder).extents[origin].floor_since >
               std::max(world_.machine(origin).started_at(), own.settled_at - own.lease_max);
  };
  std::vector<MemberId> missed = holders;
  std::erase_if(missed, [&](MemberId holder) {
    return has_lied(holder) || is_still_waived(holder) || got_it_since(holder);
  });
  const auto had_it = [&](MemberId member) {
    return member != origin && did_not_count(member) &&
           (lost.synced_by.contains(member) || world_.machine(member).has_bytes_of(lost) ||
            stands_on(member, lost));
  };
  if (std::ranges::all_of(missed, has_only_a_new_floor) &&
      std::ranges::any_of(world_.machines, had_it, &Machine::id))
    return true;

  const auto was_out_of_earshot = [&](MemberId holder) {
    return !own.heard.contains(holder) &&
           (own.cut_off_until > own.rewound_at || world_.setup.weather.loss > 0 ||
            record(holder).disturbed_until > own.rewound_at);
  };
  return may_have_false_voucher(origin) && std::ranges::all_of(missed, was_out_of_earshot);
}

// A recovery that heard every member has gone on without it, and its origin can still prove that.
bool Oracle::is_void(const Entry& entry) {
  const Record& origin = record(entry.origin());
  const auto excludes_it = [&](const Record::Cutoff& cutoff) {
    return cutoff.excludes(entry) && origin.harmed_at < cutoff.at &&
           cutoff.roster_version == world_.registry.roster()->version;
  };
  return origin.is_truthful() && !origin.dead && std::ranges::any_of(origin.cutoffs, excludes_it) &&
         !have_all_forgotten(entry);
}

// A member that was cut off may halt on a void block for a while, but not for good.
bool Oracle::may_stay_forked(MemberId origin) {
  const Stream& stream = world_.chronicle.stream(origin);
  const auto is_shown = [&](const Entry& entry) { return entry.may_be_shown && !stream.has(entry); };
  // No recovery makes up for two blocks that one incarnation has signed.
  const auto has_twin = [&](const Entry& entry) {
    return std::ranges::any_of(stream.entries, [&](const Entry& other) {
      return &other != &entry && other.is_signed && other.height() == entry.height() &&
             other.block.header.incarnation == entry.block.header.incarnation;
    });
  };
  const auto stands = [&](const Entry& entry) {
    return is_shown(entry) && (!is_void(entry) || (record(origin).hostile && has_twin(entry)));
  };
  if (std::ranges::any_of(stream.entries, stands)) return true;
  if (std::ranges::none_of(stream.entries, is_shown)) return stream.may_fork();
  world_.trace.count("repair: a lost block is void");
  return false;
}

// A start that does not hear everybody relies on vouchers. One that lies, or has been rewound too, may be
// wrong.
bool Oracle::may_have_false_voucher(MemberId member) {
  const auto may_be_wrong = [&](const Machine& other) {
    const Record& its = record(other.id());
    return other.id() != member && (!its.is_truthful() || its.rewound_at >= 0s);
  };
  return !world_.machine(member).settings().custody.restart_needs_everyone &&
         record(member).has_spare_proof && std::ranges::any_of(world_.machines, may_be_wrong);
}

void Oracle::on_restored(MemberId member, Entry& entry) {
  std::vector<MemberId> holders = holders_of(entry);
  std::erase(holders, member);
  if (holders.empty() && world_.registry.is_member(member)) bring_back(entry);
}

// A hostile member's recording, or a datagram on its way, can outlast every disk that held a block.
void Oracle::on_received(const Datagram& datagram) {
  const Record& sender = record(datagram.from);
  const bool is_late = std::max(sender.harmed_at, sender.replicas_harmed_at) >= datagram.sent_at;
  if (!is_late && !sender.hostile) return;
  for (const Machine& origin : world_.machines) {
    if (record(origin.id()).harmed_at < 0s) continue;
    for (Entry& entry : world_.chronicle.stream(origin.id()).entries) {
      if (entry.may_be_shown || !entry.synced_by.contains(origin.id()) || !was_harmed(entry)) continue;
      if (as_text(datagram.bytes.view()).find(as_text(entry.block.signature)) == std::string_view::npos)
        continue;
      entry.may_be_shown = holders_of(entry).empty();
    }
  }
}

// The member is about to store the block.
void Oracle::check_history(MemberId member, Entry& entry) {
  const Stream& stream = world_.chronicle.stream(entry.origin());
  const bool is_lost = have_all_forgotten(entry) && (!stream.has(entry) || holders_of(entry).empty());
  if ((is_lost && passes_for_new(entry)) ||
      (!stream.has(entry) && (passes_its_fence(member, entry) || was_never_fenced(member, entry))))
    bring_back(entry);
  Trace& trace = world_.trace;
  // It may have the block from another that has left.
  trace.expect(stream.has(entry) || entry.may_be_held ||
                   trace.unjudged(!world_.registry.is_member(member), "the history of a removed member"),
               "no sequence reused", "{} accepts a block {} that {} has replaced", member, entry.height(),
               entry.origin());
}

bool Oracle::have_all_forgotten(const Entry& entry) {
  return std::ranges::all_of(audience_of(entry), [&](MemberId member) {
    return record(member).dead || record(member).has_lied || record(member).forgot_at() >= entry.sealed_at;
  });
}

// Once every member has lost its memory, an origin may draw a lower incarnation than it had before.
bool Oracle::passes_for_new(const Entry& entry) {
  const Record& origin = record(entry.origin());
  return entry.block.header.incarnation > origin.incarnation || origin.settled_at < origin.forgot_at();
}

// Only the origin can say where an old incarnation ends. A member waits a lease for that, and may take as
// long to hear that the origin is back.
bool Oracle::cannot_ask_origin(MemberId member, const Entry& entry) {
  const Record& origin = record(entry.origin());
  const Moment since = world_.timeline.now() - 2 * record(member).lease_max;
  return origin.state != custody::State::kServing || !world_.registry.is_member(entry.origin()) ||
         std::max(origin.disturbed_until, record(member).cut_off_until) >= since;
}

// A member cannot tell a replaced block in a recording from the true one if it has lost its promise, or if a
// later start has adopted as many bytes.
bool Oracle::passes_its_fence(MemberId member, const Entry& entry) {
  const Stream& stream = world_.chronicle.stream(entry.origin());
  if (stream.chain.size() < entry.height()) return false;
  const auto is_adopted_in_its_place = [&](const Entry* other) {
    return other->tip.offset >= entry.tip.offset &&
           other->block.header.incarnation != record(entry.origin()).incarnation;
  };
  const bool has_no_fence = record(member).forgot_at() >= stream.chain[entry.height() - 1]->sealed_at ||
                            std::ranges::any_of(stream.chain, is_adopted_in_its_place);
  return has_no_fence && cannot_ask_origin(member, entry) &&
         world_.saboteur.has_just_replayed(entry.block.signature, member);
}

// A member that was waived, and has not heard the origin since, takes a late datagram for news.
bool Oracle::was_never_fenced(MemberId member, const Entry& entry) {
  const Record& origin = record(entry.origin());
  const auto waived = origin.waived_at.find(member), counted = origin.counted_at.find(member);
  return waived != origin.waived_at.end() && waived->second >= entry.sealed_at &&
         !origin.back_in_time.contains(member) &&
         (counted == origin.counted_at.end() || counted->second <= waived->second) &&
         cannot_ask_origin(member, entry);
}

// The stream has forked if the origin has replaced the block, and will if it has been answered without it.
void Oracle::bring_back(Entry& entry) {
  if (!was_harmed(entry)) return;
  entry.brought_back_at = world_.timeline.now();
  if (world_.trace.limit(!world_.chronicle.stream(entry.origin()).has(entry), "a replaced block came back"))
    entry.may_be_held = entry.may_be_shown = true;
}

}  // namespace tallyrun::sim::fault
