#include "sim/fault/setup.h"

#include <fmt/format.h>

namespace tallyrun::sim::fault {
namespace {

// Keeps a seed cheap: a run moves about this much, counting every copy.
constexpr std::size_t kBytesInRun = 3 << 20;
constexpr std::size_t kMemoryBytesLeast = 64 << 10;

// Of the seeds that play the order unasked.
constexpr double kOrderedShare = 0.3;

std::size_t draw_founders(const Profile& profile, Dice& dice) {
  if (profile.founders_most > 0) return dice.between(profile.founders_least, profile.founders_most);
  if (dice.chance(0.04)) return dice.between(10, 16);
  return dice.chance(0.18) ? dice.between(6, 9) : dice.between(2, 5);
}

Load draw_load(Dice& dice, std::size_t founders) {
  Load load{.batches = dice.size(8, 160) / founders + 2,
            .payload_bytes_max = dice.size(16, 100'000),
            .window = dice.size(1, 32),
            .patience = dice.spread(50ms, 10s)};
  // Sizes are spread over their orders of magnitude, so the mean is well under a quarter of the largest.
  load.payload_bytes_max =
      std::min(load.payload_bytes_max, 4 * kBytesInRun / (load.batches * founders * founders));
  return load;
}

engine::Settings draw_settings(Dice& dice, const Load& load, Duration& retention) {
  engine::Settings settings;
  settings.multicast.datagram_bytes = dice.chance(0.7) ? 1449 : dice.between(1229, 8949);
  settings.multicast.memory_bytes = dice.size(kMemoryBytesLeast, 8 << 20);
  settings.multicast.relaying = dice.chance(0.95);
  settings.custody.memory_bytes = dice.size(32 << 10, 8 << 20);
  settings.custody.payload_bytes_max = load.payload_bytes_max;
  if (dice.chance(0.7)) retention = std::chrono::round<std::chrono::milliseconds>(dice.spread(1ms, 5s));
  settings.multicast.block_bytes_max = settings.custody.block_bytes_max();
  settings.store.segment_bytes = dice.size(1 << 10, 1 << 20);
  settings.store.cache_bytes = dice.size(1, 1 << 20);
  settings.store.check_at_open_bytes = dice.size(1, 1 << 30);
  // Not drawn, so that a seed keeps the rest of its setup.
  settings.store.roots_max = std::size_t{1} << settings.store.segment_bytes % 6;
  settings.custody.foothold_blocks = 1 + settings.store.cache_bytes % 4;
  settings.custody.shortcut_bytes_min = settings.store.cache_bytes % 5 == 0 ? UINT64_MAX : 1;
  return settings;
}

// Right, wrong by up to four times, or not given.
Rate draw_hint(Dice& dice, Rate truth) {
  if (dice.chance(0.6)) return truth;
  return truth * dice.sometimes(0.7, 0.25, 4);
}

}  // namespace

const Profile& draw_profile(Dice& dice) {
  double lot = dice.fraction();
  for (const Profile& profile : kProfiles) {
    if ((lot -= profile.share) < 0) return profile;
  }
  return kProfiles.front();
}

Setup draw_setup(const Profile& profile, Dice& dice) {
  Setup setup{.profile = profile, .founders = draw_founders(profile, dice)};
  setup.load = draw_load(dice, setup.founders);
  setup.storm = dice.spread(4s, 25s);
  setup.weather = {.loss = dice.sometimes(0.5, 0.001, 0.2),
                   .duplication = dice.sometimes(0.3, 0.001, 0.2),
                   .straggling = dice.sometimes(0.3, 0.001, 0.05),
                   .jitter = from_seconds(dice.sometimes(0.4, 1e-4, 0.03))};

  engine::Settings settings = draw_settings(dice, setup.load, setup.retention);
  if (dice.chance(0.15)) settings.multicast.all_hubs_up_to = 2;
  if (profile.is_scarce) {
    setup.weather.loss = dice.spread(0.01, 0.1);
    const std::size_t block_bytes = settings.multicast.block_bytes_max;
    settings.multicast.memory_bytes = std::max(kMemoryBytesLeast, dice.between(block_bytes, 2 * block_bytes));
  }
  const Rate slowest = Rate::megabits(dice.spread(0.2, 20) * static_cast<double>(setup.founders));
  const Duration farthest = dice.spread(1ms, 100ms);
  for (std::size_t index = 0; index < setup.founders + profile.newcomers; ++index) {
    const Site& site = setup.sites.emplace_back(Site{.uplink = slowest * dice.spread(1, 10),
                                                     .downlink = slowest * dice.spread(1, 10),
                                                     .buffer = dice.spread(20ms, 500ms),
                                                     .distance = dice.up_to(farthest)});
    setup.paces.push_back({.disk = dice.spread(100us, 30ms),
                           .processor = dice.spread(10us, 5ms),
                           .stalling = dice.sometimes(0.2, 0.001, 0.03)});
    settings.multicast.self = member_at(index);
    settings.multicast.uplink_hint = draw_hint(dice, site.uplink);
    settings.multicast.downlink_hint = draw_hint(dice, site.downlink);
    setup.settings.push_back(settings);
  }
  return setup;
}

// A roster names where the order begins, so it must be in force within the retention.
Order draw_order(const Setup& setup, bool is_forced, Dice dice) {
  if (!dice.chance(kOrderedShare) && !is_forced) return Order::kNever;
  return setup.retention > 1min && dice.chance(0.6) ? Order::kInTheStorm : Order::kAtFirst;
}

Setup plain_setup(std::size_t founders) {
  Setup setup{.founders = founders, .load = {.payload_bytes_max = 2000, .window = 4, .patience = 1s}};
  const Rate rate = Rate::megabits(20);
  for (std::size_t index = 0; index <= founders; ++index) {
    setup.sites.push_back({.uplink = rate, .downlink = rate, .buffer = 100ms, .distance = 10ms});
    setup.paces.push_back({.disk = 2ms, .processor = 100us});
    setup.settings.push_back(
        {.multicast = {.self = member_at(index), .uplink_hint = rate, .downlink_hint = rate}});
  }
  return setup;
}

std::string describe(const Setup& setup) {
  const engine::Settings& settings = setup.settings.front();
  std::string text = fmt::format(
      "{}: {} members, {} batches a producer of up to {} bytes, a storm of {:.1f} s\n"
      "  loss {:.3f}, duplication {:.3f}, straggling {:.3f}, jitter {:.4f} s\n"
      "  memory {} + {}, segments {}, blocks up to {}, retention {:.3f} s{}{}",
      setup.profile.name, setup.founders, setup.load.batches, setup.load.payload_bytes_max,
      to_seconds(setup.storm), setup.weather.loss, setup.weather.duplication, setup.weather.straggling,
      to_seconds(setup.weather.jitter), settings.multicast.memory_bytes, settings.custody.memory_bytes,
      settings.store.segment_bytes, settings.multicast.block_bytes_max, to_seconds(setup.retention),
      settings.multicast.relaying ? "" : ", no relaying",
      setup.founders > settings.multicast.all_hubs_up_to ? ", hubs are elected" : "");
  if (setup.order != Order::kNever) text += ", one order";
  for (std::size_t index = 0; index < setup.sites.size(); ++index) {
    const Site& site = setup.sites[index];
    text += fmt::format("\n  m{}: up {:.1f} and down {:.1f} Mbit/s, {:.3f} s out, disk {:.4f} s", index,
                        site.uplink / Rate::megabits(1), site.downlink / Rate::megabits(1),
                        to_seconds(site.distance), to_seconds(setup.paces[index].disk));
  }
  return text;
}

}  // namespace tallyrun::sim::fault
