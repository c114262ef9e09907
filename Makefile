BUILD ?= build

.PHONY: all packages configure test clean

all: configure
	cmake --build $(BUILD) --target programs

packages:
	@tools/install-packages packages.txt

configure: packages
	@cmake -S . -B $(BUILD) -G Ninja --log-level=WARNING $(CMAKE_FLAGS)

test: configure
	cmake --build $(BUILD)
	ctest --test-dir $(BUILD) --output-on-failure -j $$(( ($$(nproc) + 3) / 4 ))

clean:
	rm -rf $(BUILD)
