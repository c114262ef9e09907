find_package(CLI11 REQUIRED)

tallyrun_program(tallyrun-sim base CLI11::CLI11)
