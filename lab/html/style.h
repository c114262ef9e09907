#pragma once

namespace tallyrun::lab::html {

inline constexpr const char* kStyleSheet = R"css(
:root {
  color-scheme: light dark;
  --page: #f5f6f8; --card: #fff; --ink: #18212f; --quiet: #647084; --rule: #e3e7ed;
  --first: #2463d6; --second: #1d9c92; --good: #17803d; --bad: #cf2f3a; --change: #b06c06;
}
@media (prefers-color-scheme: dark) {
  :root {
    --page: #10141b; --card: #181e28; --ink: #e6eaf0; --quiet: #96a1b3; --rule: #2a3240;
    --first: #67a0ff; --second: #43c4b8; --good: #56cd80; --bad: #ff7479; --change: #efb24d;
  }
}
* { box-sizing: border-box; margin: 0; }
body {
  max-width: 1230px; margin: auto; padding: 36px 24px; background: var(--page); color: var(--ink);
  font: 15px/1.45 system-ui, sans-serif; font-variant-numeric: tabular-nums;
}
header { display: flex; flex-wrap: wrap; gap: 4px 20px; justify-content: space-between; align-items: center; }
h1 { font-size: 30px; letter-spacing: -0.02em; }
h2 { font-size: 16px; }
header p, figcaption, small, th, footer { color: var(--quiet); }
figcaption, small, footer, header li { font-size: 13px; }
footer { margin-top: 20px; }

main, .scores { display: grid; gap: 14px; margin-top: 14px; }
main { grid-template-columns: repeat(auto-fit, minmax(min(460px, 100%), 1fr)); }
.scores { grid-template-columns: repeat(auto-fit, minmax(200px, 1fr)); margin-top: 22px; }
.scores b { display: block; font-size: 29px; letter-spacing: -0.02em; }
.full { grid-column: 1 / -1; }
figure, section, .scores div {
  padding: 16px 20px; background: var(--card); border: 1px solid var(--rule); border-radius: 10px;
}
.badge { margin-left: 8px; padding: 6px 14px; border: 1.5px solid; border-radius: 20px; font-weight: 600; }
table { width: 100%; margin-top: 8px; border-collapse: collapse; font-size: 14px; }
th, td { padding: 6px 0; border-top: 1px solid var(--rule); text-align: left; vertical-align: top; }
th { padding-right: 20px; font-weight: normal; white-space: nowrap; }

header ul { display: flex; gap: 16px; padding: 0; list-style: none; }
li i { display: inline-block; width: 18px; margin-right: 6px; border-top: 3px solid; vertical-align: middle; }
li i.dashed { border-top: 2px dashed; }
svg { display: block; width: 100%; color: var(--quiet); font-size: 12px; }
text, rect, polygon { fill: currentColor; }
polygon, .faint { opacity: 0.1; }
polyline { fill: none; stroke: currentColor; stroke-width: 2; stroke-linejoin: round; pointer-events: none; }
polygon { pointer-events: none; }
.thin { stroke-width: 1.2; }
.dashed { stroke-width: 1.5; stroke-dasharray: 6 4; }
.grid { color: var(--rule); stroke-width: 1; }
.unscored { opacity: 0.08; }
.first { color: var(--first); }
.second { color: var(--second); }
.reference { color: var(--ink); }
.change { color: var(--change); }
.good { color: var(--good); }
.bad, .fault, .limit { color: var(--bad); }
)css";

}  // namespace tallyrun::lab::html
