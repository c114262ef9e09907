// Draws a value of any type that members exchange, by its declaration. So a new field or kind is sent too.
#pragma once

#include "base/random.h"
#include "base/struct_codec.h"
#include "multicast/wire/frames.h"
#include "multicast/wire/report.h"

namespace tallyrun::tests {

class Arbitrary {
 public:
  // Most numbers would be turned away at once, so many are drawn near these: ends of streams, and the like.
  std::vector<std::uint64_t> true_figures{0};

  // Its views last as long as this object.
  template <typename Value>
  Value draw() {
    Value value{};
    if constexpr (std::same_as<Value, bool>) {
      value = random_.chance(0.5);
    } else if constexpr (std::is_enum_v<Value>) {
      value = static_cast<Value>(random_.below(kChoices));
    } else if constexpr (std::is_arithmetic_v<Value>) {
      value = static_cast<Value>(number());
    } else if constexpr (std::same_as<Value, Duration>) {
      value = Duration{number()};
    } else if constexpr (std::same_as<Value, Range>) {
      value.begin = number();
      value.end = value.begin + number();
    } else if constexpr (std::same_as<Value, ByteView>) {
      value = ByteView{noise_}.subspan(random_.below(kBytesMax), 1 + random_.below(kBytesMax));
    } else if constexpr (ByteArray<Value> || ByteString<Value>) {
      if constexpr (ByteString<Value>) value.resize(random_.below(kBytesMax));
      std::copy_n(&noise_[random_.below(kBytesMax)], value.size(), value.begin());
    } else if constexpr (requires { value.has_value(); }) {
      if (draw<bool>()) value = draw<typename Value::value_type>();
    } else if constexpr (requires { typename Value::mapped_type; }) {
      for (auto left = random_.below(kChoices); left > 0; --left)
        value[draw<typename Value::key_type>()] = draw<typename Value::mapped_type>();
    } else if constexpr (std::ranges::range<Value>) {
      for (auto left = random_.below(kChoices); left > 0; --left)
        value.insert(value.end(), draw<typename Value::value_type>());
    } else {
      boost::pfr::for_each_field(value, [this]<typename Field>(Field& field) { field = draw<Field>(); });
    }
    return value;
  }

  // The alternative with that index.
  template <typename Variant, std::size_t kIndex = 0>
  Variant draw_kind(std::size_t index) {
    if constexpr (kIndex + 1 < std::variant_size_v<Variant>) {
      if (index != kIndex) return draw_kind<Variant, kIndex + 1>(index);
    }
    return draw<std::variant_alternative_t<kIndex, Variant>>();
  }

  Bytes noise(std::size_t size) {
    Bytes bytes(size);
    for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(random_.next());
    return bytes;
  }

 private:
  static constexpr std::size_t kChoices = 5;     // every member, and one that does not exist
  static constexpr std::size_t kBytesMax = 900;  // fits a message

  std::uint64_t number() {
    constexpr int kBits = 60;
    const std::uint64_t near = random_.chance(0.5) ? true_figures[random_.below(true_figures.size())] : 0;
    return near + (random_.chance(0.5) ? random_.below(3) : random_.below(1ULL << random_.below(kBits)));
  }

  Random random_{1};
  Bytes noise_ = noise(2 * kBytesMax);
};

}  // namespace tallyrun::tests
