tallyrun_library(html USES judge absl::strings)
