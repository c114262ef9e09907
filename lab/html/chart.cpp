#include "lab/html/chart.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "absl/strings/str_replace.h"

namespace tallyrun::lab::html {
namespace {

// In pixels.
constexpr double kHeight = 290, kLeft = 58, kRight = 14, kTop = 32, kBottom = 42;
constexpr double kLetterWidth = 6.4, kLineHeight = 13;

// 1, 2 or 5 times a power of ten.
double round_step(double span, int most_steps) {
  const double power = std::pow(10, std::floor(std::log10(span / most_steps)));
  for (const double factor : {1, 2, 5}) {
    if (factor * power * most_steps >= span) return factor * power;
  }
  return 10 * power;
}

std::vector<Axis::Tick> ticks_between(double least, double most, double step) {
  std::vector<Axis::Tick> ticks;
  for (auto count = static_cast<long>(std::ceil(least / step)); count <= most / step + 1e-9; ++count) {
    ticks.push_back({count * step, fmt::format("{:g}", count * step)});
  }
  return ticks;
}

double part_of(const Axis& axis, double value) {
  return std::isnan(value) ? 0 : std::clamp((value - axis.least) / (axis.most - axis.least), 0.0, 1.0);
}

}  // namespace

std::string escape(std::string_view text) {
  return absl::StrReplaceAll(std::string{text},
                             {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}});
}

std::string figure(double value) {
  if (std::isnan(value)) return "–";
  if (std::isinf(value)) return "∞";
  return std::abs(value) >= 100 ? fmt::format("{:.0f}", value) : fmt::format("{:.3g}", value);
}

Axis Axis::between(double least, double most, std::string title) {
  most = std::max(most, least + 1);
  return {least, most, std::move(title),
          ticks_between(least, most, std::max(1.0, round_step(most - least, 14)))};
}

Axis Axis::reaching(double largest, std::string title) {
  const double span = largest > 0 && std::isfinite(largest) ? 1.05 * largest : 1;
  const double step = round_step(span, 7);
  const double most = std::ceil(span / step) * step;
  return {0, most, std::move(title), ticks_between(0, most, step)};
}

void Chart::line(const std::vector<Point>& points, std::string_view style) {
  shapes_ += fmt::format(R"(<polyline class="{}" points="{}"/>)", style, coordinates(points));
}

void Chart::area(const std::vector<Point>& points, std::string_view style) {
  if (points.empty()) return;
  const std::string floor = coordinates({{points.back().x, y_.least}, {points.front().x, y_.least}});
  shapes_ += fmt::format(R"(<polygon class="{}" points="{}{}"/>)", style, coordinates(points), floor);
  line(points, style);
}

void Chart::box(Point corner, Point opposite, std::string_view style, std::string_view hint) {
  const double left = across(corner.x), top = down(opposite.y);
  shapes_ += fmt::format(
      R"(<rect class="{}" x="{:.2f}" y="{:.1f}" width="{:.2f}" height="{:.1f}"><title>{}</title></rect>)",
      style, left, top, std::max(1.0, across(opposite.x) - left), down(corner.y) - top, escape(hint));
}

void Chart::band(double from, double to, std::string_view style, std::string_view hint) {
  box({from, y_.least}, {to, y_.most}, style, hint);
}

void Chart::heading(double at, std::string_view text, std::string_view style) {
  const double width = kLetterWidth * text.size();
  const double left = std::min(across(at), static_cast<double>(width_) - width);
  for (std::size_t row = 0; row < std::size(headings_end_); ++row) {
    if (left < headings_end_[row]) continue;
    headings_end_[row] = left + width;
    shapes_ += fmt::format(R"(<text class="{}" x="{:.1f}" y="{}">{}</text>)", style, left,
                           kTop - 6 - kLineHeight * row, escape(text));
    return;
  }
}

void Chart::limit(double y, std::string_view text) {
  line({{x_.least, y}, {x_.most, y}}, "limit dashed");
  legend(text, "limit dashed");
}

void Chart::legend(std::string_view text, std::string_view style) {
  legend_ += fmt::format(R"(<li><i class="{}"></i>{}</li>)", style, escape(text));
}

std::string Chart::figure(std::string_view title, std::string_view caption) const {
  return fmt::format(R"(<figure class="{0}"><header><h2>{1}</h2><ul>{2}</ul></header>
<svg viewBox="0 0 {3} {4}" role="img" aria-label="{1}">{5}{6}</svg><figcaption>{7}</figcaption></figure>
)",
                     width_ == kFull ? "full" : "half", escape(title), legend_, static_cast<int>(width_),
                     kHeight, axes(), shapes_, escape(caption));
}

double Chart::across(double x) const {
  return kLeft + part_of(x_, x) * (static_cast<double>(width_) - kLeft - kRight);
}
double Chart::down(double y) const { return kTop + (1 - part_of(y_, y)) * (kHeight - kTop - kBottom); }

std::string Chart::coordinates(const std::vector<Point>& points) const {
  std::string text;
  for (const Point point : points) text += fmt::format("{:.1f},{:.1f} ", across(point.x), down(point.y));
  return text;
}

std::string Chart::axes() const {
  const auto label = [](double x, double y, const char* anchor, std::string_view text) {
    return fmt::format(R"(<text x="{:.1f}" y="{:.1f}" text-anchor="{}">{}</text>)", x, y, anchor,
                       escape(text));
  };
  std::string text;
  for (const Axis::Tick& tick : y_.ticks) {
    text += fmt::format(R"(<polyline class="grid" points="{}"/>)",
                        coordinates({{x_.least, tick.at}, {x_.most, tick.at}}));
    text += label(kLeft - 8, down(tick.at) + 4, "end", tick.label);
  }
  for (const Axis::Tick& tick : x_.ticks)
    text += label(across(tick.at), kHeight - kBottom + 17, "middle", tick.label);
  text += label(across((x_.least + x_.most) / 2), kHeight - 6, "middle", x_.title);
  return text + fmt::format("<g transform=\"rotate(-90)\">{}</g>",
                            label(-down((y_.least + y_.most) / 2), 11, "middle", y_.title));
}

}  // namespace tallyrun::lab::html
