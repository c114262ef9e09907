#pragma once
#include <cstdlib>
#include <cstdio>
#include <map>
#include <string>
namespace xp {
inline double knob(const char* n, double u) { const char* t = std::getenv(n); return t ? std::atof(t) : u; }
struct C { std::map<std::string,double> m; ~C(){ if (std::getenv("XP")) for (auto&[k,v]:m) fprintf(stderr,"%s %.0f\n",k.c_str(),v/1000);} };
inline C c; inline bool on = std::getenv("XP");
}
#define KNOB(name, usual) ([] { static const double v = xp::knob(name, usual); return v; }())
