#include "multicast/planning/links.h"

#include "multicast/members/hubs.h"

namespace tallyrun::multicast {
namespace {

constexpr std::size_t kProbePacketBytes = 72;
constexpr double kProbeRoundBytes = 2 * ProbePeers::kCount * kProbePacketBytes;
constexpr double kTrafficPerProbe = 150;  // so probes cost under a hundredth of the traffic that they watch
// The estimate climbs only while this part of it is used. Origins fill a downlink less exactly than we our
// uplink.
constexpr double kUplinkUseToClimb = 0.8, kDownlinkUseToClimb = 0.65;
// An unknown uplink is tried gently, since too high a report fills its relay's queue. A downlink must stay
// ahead of the uplinks' growth, although its reports take much longer to act.
constexpr double kUplinkStartupGain = 2, kDownlinkStartupGain = 3;
// Paths jitter independently, so jitter pulls the probes of one round apart. It is about the same both ways.
constexpr int kJitterPerSpread = 6;
// A few relays may get nearly all that we send, but a full downlink drops something of most senders.
constexpr std::size_t kUplinkPathsToConvince = 2, kDownlinkPathsToConvince = 32;
constexpr double kCautiousPart = 0.65;   // of the first, rough reading of an uplink that has collapsed
constexpr double kOutputDivisorMax = 4;  // control, repairs and a late host never take all of the uplink
// From this loss on, relays announce what they have sent, so that receivers ask at once for what they lack.
constexpr double kLossNoticeable = 2e-5;
constexpr double kOvertakenNoticeable = 0.005;  // below it, fetching them again costs little

}  // namespace

Links::Links(const Context& context, Outbox& outbox, Conduct& conduct, Instant now)
    : context_{context},
      outbox_{outbox},
      conduct_{conduct},
      uplink_{context.settings.uplink_hint},
      downlink_{context.settings.downlink_hint},
      probe_due_{now} {
  // All that arrives has left an uplink, and those begin with the same guess.
  downlink_.suppose(downlink_.rate() * kDownlinkStartupGain);
}

// We pace the uplink ourselves, and our probe peers soon tell the effect.
measure::Capacity::Tuning Links::uplink_tuning() const {
  return {.queue_tolerated = context_.timing.link_queue_tolerated(),
          .reaction = probe_peer_round_trip_ + 2 * probe_interval_,
          .use_to_climb = kUplinkUseToClimb,
          // A late host is given work only for the time that it keeps.
          .startup_gain = kUplinkStartupGain / part_of_time_kept_,
          .bytes_include_lost = true,
          .may_be_shallow = figures_.sees_loss,
          .jitter_max =
              probe_peers_.chosen().size() > 1 ? kJitterPerSpread * uplink_gauge_.spread() : Duration::max(),
          .paths_to_convince = std::min(context_.neighbours.size(), kUplinkPathsToConvince),
          .loss_other_way = downlink_.loss()};
}

// The downlink is steered only loosely: our report has to reach the origins, and their new rates us.
// But a muted member gets only what it asks for, and so changes the load within one round trip.
measure::Capacity::Tuning Links::downlink_tuning() const {
  // On a narrow link, a probe that waits behind so many datagrams has met no standing queue.
  constexpr double kDatagramsInPassing = 2;
  const Duration passing =
      downlink_.steady().time_for(kDatagramsInPassing * static_cast<double>(context_.datagram_bytes));
  return {.queue_tolerated = std::max(context_.timing.link_queue_tolerated(), passing),
          .reaction = context_.report.muted ? context_.timing.round_trip_max : context_.timing.news_delay(),
          .use_to_climb = kDownlinkUseToClimb,
          .startup_gain = kDownlinkStartupGain,
          .bytes_include_lost = false,
          .jitter_max = uplink_.jitter() * 3 / 2,
          .queue_elsewhere = context_.timing.senders_queue(),
          .paths_to_convince = std::min(context_.neighbours.size() / 2 + 1, kDownlinkPathsToConvince),
          .loss_other_way = uplink_.loss()};
}

void Links::on_datagrams(Measured& peer, const Arrivals& arrivals, Instant now) {
  const auto count = static_cast<std::uint32_t>(arrivals.datagrams);
  const std::size_t bytes = arrivals.bytes + count * context_.settings.datagram_overhead;
  // What went missing during a silence was lost to a cut, not to a full link.
  const bool after_cut =
      arrivals.missed > 2 && arrivals.first_at - peer.heard > context_.timing.cut_silence();
  // And what has waited so long to be read came behind those that our own socket had no room for.
  const bool in_socket = arrivals.missed > 0 && now - arrivals.first_at > context_.timing.cut_silence();
  const int missed = after_cut || in_socket ? 0 : arrivals.missed;
  peer.heard = std::max(peer.heard, arrivals.last_at);
  if (arrivals.missed > 0) peer.missed = peer.heard;
  peer.path.on_datagram(missed, count);
  lossy_senders_.on_datagram(arrivals.from, missed, count);
  downlink_gauge_.on_arrivals(arrivals.first_at, arrivals.last_at);
  downlink_gauge_.on_datagram(arrivals.from, bytes, lossy_senders_.contains(arrivals.from) ? 0 : missed,
                              count);
  outbox_.counters.bytes_received += bytes;
  datagrams_received_ += count;
  datagrams_overtaken_ += missed < 0 ? 1 : 0;
  if (missed < 0) reordering_.on_overtaken(arrivals.from);
  datagrams_lost_ += missed;
}

// Every member receives the same streams, so a downlink is about to carry what the others' do.
void Links::learn_from_peers(Instant now) {
  if (uplink_.is_starting()) uplink_.suppose(context_.vouched(&Peer::uplink_recalled, now));
  if (!downlink_.is_starting()) return;
  const auto carried = [](const Peer& peer) { return peer.report.downlink_used; };
  downlink_.suppose(context_.vouched(carried, now) * kDownlinkStartupGain);
  has_learned_ |= !context_.neighbours.empty() && context_.hears_enough(now);
}

// A silent member may have restarted without our knowing it yet.
Rate Links::uplink_recalled(const Peer& peer, Instant now) const {
  return context_.is_live(peer, now) ? peer.uplink_before : peer.report.uplink;
}

void Links::on_probe(Measured& sender, MemberId from, const Probe& probe, Instant arrived, Instant now) {
  const Timing& timing = context_.timing;
  const Instant echoed_until = sender.path.confirmed();
  const measure::Path::News news = sender.path.on_probe(probe, arrived);
  if (probe.wants_echo && conduct_.allows_control(from, kProbePacketBytes, now))
    outbox_.send(from, sender.path.probe(false, now));

  auto sample = downlink_gauge_.on_probe(from, news.queue_inbound, arrived, timing.probe_interval(),
                                         context_.neighbours.size());
  if (sample) downlink_queue_ = sample->queue;
  if (now < blind_until_) return;
  reordering_.on_probe(from, std::min(news.queue_inbound - downlink_queue_, timing.trips(1, 4)), now);
  if (sample) downlink_.on_sample(*sample, downlink_tuning(), now);

  if (!news.outbound) return;
  const measure::EchoedProbe& result = *news.outbound;
  uplink_gauge_.on_result(from, result);
  count_uplink_losses(from, result, echoed_until);
  const bool edges_fine =
      now - uplink_.congested_at() > timing.round_trip_max && !context_.peer(from).report.downlink_congested;
  sender.core.on_result(result, edges_fine, loss_ambient_, timing.path_queue_tolerated() + uplink_.jitter());
}

// Every heartbeat's echo tells what a path has lost `since` the last. What left before we yielded is no news,
// and a long silence was a cut.
void Links::count_uplink_losses(MemberId to, const measure::EchoedProbe& result, Instant since) {
  if (result.sent - since > context_.timing.liveness()) return;
  lossy_receivers_.on_datagram(to, result.lost, result.received);
  if (since < uplink_.overflowed_at()) return;
  // Those that stand out still count for something: a few relays may get nearly all that we send.
  const double credible = lossy_receivers_.contains(to) ? lossy_receivers_.loss_usual_max() : 1;
  const double sent = result.received + result.lost, lost = std::min(result.lost, sent * credible);
  uplink_losses_.add(to, sent - lost, lost);
}

// A buffer that overflows only behind a longer queue than we would ever send ahead is not shallow.
void Links::judge_buffer(const measure::LinkSample& sample, Instant now) {
  const Timing& timing = context_.timing;
  const Duration ahead =
      std::max(timing.sending_ahead_max(/*shallow=*/false), timing.host.turn + timing.host.uplink_slack);
  if (sample.queue > ahead + timing.link_queue_tolerated() + uplink_.jitter()) uplink_deep_at_ = now;
  if (sample.datagrams_lost > 0 && now - uplink_deep_at_ > timing.aftermath()) uplink_lost_at_ = now;
}

// While a host stands still its link runs dry, and a burst then refills it. A sample with such a stall in it
// shows neither the use nor the queue that the rate would cause, so the link is judged by those in between.
// False if this one is to be passed over. See journal/a-late-member.md.
bool Links::leave_out_stalls(measure::LinkSample& sample, Instant now) {
  const Timing& timing = context_.timing;
  if (sample.time_lost == 0s) unbroken_at_ = now;
  const bool stayed_busy = sample.queue > timing.uplink_credit() + timing.link_queue_tolerated();
  if (sample.time_lost == 0s || stayed_busy) return true;
  // A narrow link is probed so seldom that none may be unbroken. What then remains shows the pacer more than
  // the link.
  sample.span -= sample.time_lost;
  passed_over_ += sample.time_lost;
  return sample.datagrams_lost > 0 || now - unbroken_at_ > timing.liveness();
}

void Links::on_woken(Instant now) { blind_until_ = now + context_.timing.aftermath(); }

void Links::poll(Instant now) {
  uplink_gauge_.give_up_on_dropped(probe_peer_round_trip_ + context_.timing.reordering(), now);
  while (auto sample = uplink_gauge_.poll(probe_peer_round_trip_ + context_.timing.probe_timeout(), now)) {
    judge_buffer(*sample, now);
    if (!leave_out_stalls(*sample, now)) {
      passed_over_ += sample->span;
      continue;
    }
    sample->passed_over = std::exchange(passed_over_, 0s);
    sample->all_paths = std::exchange(uplink_losses_, {});
    // We send this far ahead on purpose, so that much of a queue says nothing of the link.
    sample->queue -= std::min(sample->queue, context_.timing.host.uplink_slack);
    if (sample->queue <= context_.timing.link_queue_tolerated() + uplink_.jitter())
      uplink_clear_until_ = uplink_gauge_.sampled_until();
    if (now >= blind_until_) uplink_.on_sample(*sample, uplink_tuning(), now);
  }
  if (now >= probe_due_) send_probes(now);
}

void Links::send_probes(Instant now) {
  probe_peer_round_trip_ = {};
  for (const MemberId id : probe_peers_.chosen()) {
    const Peer& probe_peer = context_.peer(id);
    outbox_.send(id, probe_peer.path.probe(true, now));
    probe_peer_round_trip_ = std::max(probe_peer_round_trip_, probe_peer.path.round_trip());
  }
  uplink_gauge_.on_probed(probe_peers_.chosen(), outbox_.counters.bytes_sent(), now,
                          outbox_.counters.uplink_time_lost);

  const Report& own = context_.report;
  const Rate watched = std::min(own.uplink, std::max(own.uplink_used, own.downlink_used));
  probe_interval_ = std::clamp((watched / kTrafficPerProbe).time_for(kProbeRoundBytes),
                               context_.timing.probe_interval(), context_.timing.heartbeat);
  // A late host sends as many as any other, in the time that it has.
  probe_due_ = now + scaled(probe_interval_, part_of_time_kept_);
}

// Just after an overflow we send less than the estimate, since the receipts that tell origins of it must get
// through.
Rate Links::sending_rate(Instant now) const {
  const bool unsure = now - uplink_.last_collapse().overflowed < 2 * uplink_tuning().reaction;
  return uplink_.rate() * (unsure ? kCautiousPart : 1);
}

Duration Links::overtaking(Instant now) const {
  return overtaken_.rate(now) > datagrams_.rate(now) * kOvertakenNoticeable ? reordering_.value(now) : 0s;
}

Rate Links::intake() const {
  const Rate link = downlink_.rate() * context_.efficiency();
  return std::max(link - overhead_in_, link / 2);
}

void Links::meter_traffic(Instant now) {
  const Counters& counters = outbox_.counters;
  const auto since = [&](std::uint64_t Counters::*counter) {
    return static_cast<double>(counters.*counter - counted_.*counter);
  };
  const double reserved = since(&Counters::control_bytes_sent) + since(&Counters::repair_bytes_sent);
  reserved_.add_since_last(reserved, now);
  sent_.add_since_last(
      reserved + since(&Counters::first_hop_bytes_sent) + since(&Counters::fan_out_bytes_sent), now);
  received_.add_since_last(since(&Counters::bytes_received), now);
  overhead_received_.add_since_last(
      since(&Counters::bytes_received) * context_.efficiency() - since(&Counters::chunk_bytes_received), now);
  overhead_in_ = overhead_received_.rate(now);
  time_lost_.add_since_last(to_seconds(counters.uplink_time_lost - counted_.uplink_time_lost), now);
  part_of_time_kept_ = std::max(1 - time_lost_.rate(now) / Rate{1}, 1 / kOutputDivisorMax);
  counted_ = counters;
}

void Links::meter_loss(Instant now) {
  datagrams_.add_since_last(static_cast<double>(std::exchange(datagrams_received_, 0)), now);
  overtaken_.add_since_last(static_cast<double>(std::exchange(datagrams_overtaken_, 0)), now);
  const std::int64_t lost =
      std::llround(new_losses_.of(static_cast<double>(std::exchange(datagrams_lost_, 0))));
  lost_.add_since_last(static_cast<double>(lost), now);
  outbox_.counters.datagrams_lost += lost;
  loss_ambient_ = lost_.rate(now) / (datagrams_.rate(now) + lost_.rate(now) + Rate{1});
}

void Links::take_figures(Instant now) {
  meter_traffic(now);
  meter_loss(now);
  // Among many members most talk only to the hubs, and all of those would pass for a few.
  const std::size_t few = is_small(context_) ? context_.group.hostile_max() : context_.neighbours.size() / 3;
  lossy_senders_.judge(few);
  lossy_receivers_.judge(few);
  probe_peers_.choose(uplink_, now);

  const Rate uplink = uplink_.steady();
  figures_ = {
      .uplink = uplink,
      .uplink_used = sent_.rate(now),
      .downlink = downlink_.steady(),
      .downlink_used = received_.rate(now),
      .output = std::max(uplink * part_of_time_kept_ - reserved_.rate(now), uplink / kOutputDivisorMax) *
                context_.efficiency(),
      .sees_loss = loss_ambient_ > kLossNoticeable,
      .downlink_congested = now - downlink_.congested_at() < context_.timing.aftermath()};
}

}  // namespace tallyrun::multicast
