#pragma once
#include <cstdlib>
// Experiment: a number from the environment.
#define KNOB(name, usual) ([] { static const double value = [] { const char* text = std::getenv("K_" #name); return text ? std::atof(text) : double(usual); }(); return value; }())
