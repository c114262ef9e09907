#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace tallyrun::lab::html {

std::string escape(std::string_view text);
// Three digits or so, the sign for infinity, or a dash for what was not measured.
std::string figure(double value);

struct Axis {
  struct Tick {
    double at;
    std::string label;
  };

  // With ticks at round numbers.
  static Axis between(double least, double most, std::string title);
  // From zero to a round number a little above `largest`.
  static Axis reaching(double largest, std::string title);

  double least, most;
  std::string title;
  std::vector<Tick> ticks;
};

struct Point {
  double x, y;
};

// An SVG plot. Whatever lies beyond an axis, such as an infinite latency, is drawn at its edge.
// A `style` names classes of the style sheet, and a `hint` shows when the pointer rests on a shape.
class Chart {
 public:
  enum Width { kHalf = 540, kFull = 1140 };

  Chart(Width width, Axis x, Axis y) : width_{width}, x_{std::move(x)}, y_{std::move(y)} {}

  const Axis& x() const { return x_; }
  const Axis& y() const { return y_; }

  void line(const std::vector<Point>& points, std::string_view style);
  void area(const std::vector<Point>& points, std::string_view style);
  void box(Point corner, Point opposite, std::string_view style, std::string_view hint = {});
  void band(double from, double to, std::string_view style, std::string_view hint = {});
  // Starts at `at`, on one of the lines above the plot. It is left out if all of them are taken there.
  void heading(double at, std::string_view text, std::string_view style);
  void limit(double y, std::string_view text);
  void legend(std::string_view text, std::string_view style);

  std::string figure(std::string_view title, std::string_view caption) const;

 private:
  double across(double x) const;
  double down(double y) const;
  std::string coordinates(const std::vector<Point>& points) const;
  std::string axes() const;

  Width width_;
  Axis x_, y_;
  std::string shapes_;
  std::string legend_;
  double headings_end_[2] = {};
};

}  // namespace tallyrun::lab::html
