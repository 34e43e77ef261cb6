# For Debian 12. Every target installs what it needs.

BUILD ?= build
JOBS ?= $(shell nproc)
# A test in Python starts a whole cluster, which wants several cores.
PYTEST_JOBS ?= $(shell echo $$(( ($(JOBS) + 3) / 4 )))

VENV := .venv/bin
find_files = $(sort $(shell find $(wildcard $(1)) -type f \( $(2) \)))
CPP_FILES = $(call find_files,src tests benchmarks python,-name '*.cpp' -o -name '*.h')
PYTHON_SOURCE = $(call find_files,benchmarks python tools examples,-name '*.py')

.PHONY: build demo test sanitize sanitize-address sanitize-thread lint format wheel clean packages configure configure-python

build: configure
	cmake --build $(BUILD) --parallel $(JOBS) --target myelin

demo: build
	$(BUILD)/myelin demo

# Tests send SIGINT and SIGHUP, which a job in the background or under nohup would inherit as ignored.
test: configure-python
	@tools/install-packages.sh packages-test.txt
	cmake --build $(BUILD) --parallel $(JOBS)
	ctest --test-dir $(BUILD) --parallel $(JOBS) --timeout 600 --output-on-failure
	$(wildcard spec/check.sh)
	env --default-signal=INT,HUP $(VENV)/pytest --numprocesses $(PYTEST_JOBS) --dist worksteal

sanitize: sanitize-address sanitize-thread

sanitize-address sanitize-thread: sanitize-%: packages $(VENV)/.installed
	@tools/install-packages.sh packages-test.txt
	JOBS=$(JOBS) tools/sanitize.sh $* $(BUILD)/$*

lint: configure-python
	@echo clang-format && clang-format-19 --dry-run --Werror $(CPP_FILES)
	$(VENV)/ruff check
	$(VENV)/ruff format --check
	@echo mypy && $(VENV)/mypy --strict $(PYTHON_SOURCE)
	run-clang-tidy-19 -p $(BUILD) -j $(JOBS) -quiet

format: $(VENV)/.installed
	@echo clang-format && clang-format-19 -i $(CPP_FILES)
	$(VENV)/ruff check --fix-only
	$(VENV)/ruff format

wheel: configure-python
	cmake --build $(BUILD) --parallel $(JOBS) --target myelin _core
	python/build-wheel.sh $(abspath $(VENV))/python $(BUILD) dist

clean:
	rm -rf $(BUILD)

packages:
	@tools/install-packages.sh packages.txt

configure: packages
	@test -f $(BUILD)/build.ninja || cmake -S . -B $(BUILD) -G Ninja
	@ninja -C $(BUILD) --quiet build.ninja

configure-python: configure $(VENV)/.installed
	@cmake -S . -B $(BUILD) -DMYELIN_PYTHON=ON -DPython_EXECUTABLE=$(abspath $(VENV))/python --log-level=WARNING

$(VENV)/.installed: requirements-dev.txt | packages
	test -x $(VENV)/pip || python3 -m venv .venv
	$(VENV)/pip install --quiet --requirement $<
	touch $@
