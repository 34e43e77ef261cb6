# For Debian 12. Every target installs what it needs.

BUILD ?= build
JOBS ?= $(shell nproc)
# A test in Python takes one core on average, but several while its nodes run in real time.
PYTEST_JOBS ?= $(shell echo $$(( ($(JOBS) + 1) / 2 )))

VENV := .venv/bin
find_files = $(sort $(shell find $(wildcard $(1)) -type f \( $(2) \)))
CPP_FILES = $(call find_files,include src tests benchmarks python,-name '*.cpp' -o -name '*.h')
PYTHON_SOURCE = $(call find_files,benchmarks python tools examples,-name '*.py')

.PHONY: build build-tests demo test test-cpp test-spec test-python test-races admit
.PHONY: sanitize sanitize-address sanitize-thread lint format ros wheel clean packages packages-test configure configure-python

build: configure
	cmake --build $(BUILD) --parallel $(JOBS) --target myelin

demo: build
	$(BUILD)/myelin demo

# The stages run side by side, and each prints its output when it ends.
ifneq ($(filter test,$(MAKECMDGOALS)),)
MAKEFLAGS += --jobs --keep-going --output-sync
# The tests of real processes follow the stages that fill every core.
test-python: | test-cpp $(filter lint,$(MAKECMDGOALS))
endif
test: test-cpp test-spec test-python

build-tests: configure-python packages-test
	cmake --build $(BUILD) --parallel $(JOBS)

test-cpp: build-tests
	ctest --test-dir $(BUILD) --parallel $$(( (3 * $(JOBS) + 3) / 4 )) --timeout 600 --output-on-failure

test-spec: packages
	nice spec/check.sh

# Tests send SIGINT and SIGHUP, which a job in the background or under nohup would inherit as ignored.
PYTEST = env --default-signal=INT,HUP --unset=MAKEFLAGS $(VENV)/pytest
test-python: build-tests packages-test ros
	$(PYTEST) -m 'not alone and not race' --numprocesses $(PYTEST_JOBS) --dist worksteal --durations 10
	$(PYTEST) -m 'alone and not race' tests/regressions

# These need a race, a drawn placement, a sleep or a measured size, so they are no gate. A failure is still a bug.
test-races: build-tests packages-test ros
	status=0; \
	$(PYTEST) -m 'race and not alone' -rfEs --no-fold-skipped --numprocesses $(PYTEST_JOBS) --dist worksteal || status=1; \
	$(PYTEST) -m 'race and alone' -rfEs --no-fold-skipped && exit $$status

# A new test of real processes must pass this before it joins `make test`.
admit: build-tests packages-test ros
	JOBS=$(PYTEST_JOBS) BUSY=$$(( $(JOBS) / 2 )) tools/admit.sh $(TESTS)

sanitize: sanitize-address sanitize-thread

sanitize-address sanitize-thread: sanitize-%: packages-test $(VENV)/.installed
	JOBS=$(JOBS) tools/sanitize.sh $* $(BUILD)/$*

lint: configure-python
	@echo clang-format && clang-format-19 --dry-run --Werror $(CPP_FILES)
	$(VENV)/ruff check
	$(VENV)/ruff format --check
	@echo mypy && $(VENV)/mypy --strict $(PYTHON_SOURCE)
	nice $(VENV)/python tools/tidy.py $(BUILD) $(JOBS)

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

packages-test: packages
	@tools/install-packages.sh packages-test.txt

configure: packages
	@test -f $(BUILD)/build.ninja || cmake -S . -B $(BUILD) -G Ninja
	@ninja -C $(BUILD) --quiet build.ninja

configure-python: configure $(VENV)/.installed
	@cmake -S . -B $(BUILD) -DMYELIN_PYTHON=ON -DPython_EXECUTABLE=$(abspath $(VENV))/python --log-level=WARNING

$(VENV)/.installed: requirements-dev.txt | packages
	test -x $(VENV)/pip || python3 -m venv .venv
	$(VENV)/pip install --quiet --requirement $<
	touch $@

ros: .venv-ros/.installed

.venv-ros/.installed: requirements-ros.txt | $(VENV)/.installed
	$(VENV)/python -m venv $(@D)
	$(@D)/bin/pip install --quiet --requirement $<
	touch $@
