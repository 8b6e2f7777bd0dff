PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/.installed
WARMED := .venv/.warmed
# Tests start their own multi-process clusters, so more than 18 workers only add contention.
TEST_WORKERS ?= $(shell nproc 2>/dev/null || echo auto)
MAX_TEST_WORKERS ?= 18

.PHONY: setup test lint kernels demo bench bench-scale bench-site accuracy faults rolling-upgrade portability lock

setup: $(WARMED)

$(INSTALLED): requirements.txt pyproject.toml
	@$(PYTHON) -c 'import sys; sys.version_info >= (3, 11) or sys.exit("fedmatch needs Python 3.11 or later; set PYTHON")'
	$(PYTHON) -m venv .venv
	$(BIN)/python -m pip install --quiet --disable-pip-version-check --requirement requirements.txt --editable '.[dev]'
	touch $@

# Compile the modules and the numba kernels once, so that concurrent processes do not each compile them.
$(WARMED): $(INSTALLED) $(shell find src -name '*.py')
	$(BIN)/python -m compileall -q src
	$(BIN)/python -m fedmatch.deploy.warm_up
	touch $@

# loadfile keeps a file's tests on one worker, so that its module-scoped fixtures are built once.
test: setup
	OPENBLAS_NUM_THREADS=1 $(BIN)/python -m pytest --numprocesses $(TEST_WORKERS) --maxprocesses $(MAX_TEST_WORKERS) \
		--dist loadfile $(ARGS)

lint: $(INSTALLED)
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

demo: setup
	@$(BIN)/python -m benchmarks.demo $(ARGS)

bench: setup
	@$(BIN)/python -m benchmarks.burst $(ARGS)

bench-scale: setup
	@$(BIN)/python -m benchmarks.scale $(ARGS)

bench-site: setup
	@$(BIN)/python -m benchmarks.site_rate $(ARGS)

# Lists the kernels that a first match or atlas compiles, so that they can be compiled on all cores instead.
# The data is generated with the usual cache, so that the list omits the generator.
KERNEL_ATLAS = $(BIN)/python -m benchmarks.atlas --directory $$directory/cluster --sites 2 --min-cells 5000 \
	--max-cells 5000 --shards 1 --no-kills
kernels: $(INSTALLED)
	directory=$$(mktemp -d) && $(BIN)/fedmatch simulate --cells 5000 --output $$directory/data && $(KERNEL_ATLAS) && \
		export NUMBA_CACHE_DIR=$$directory/cache && echo '[]' > src/fedmatch/deploy/kernels.json && \
		$(BIN)/fedmatch match --protein $$directory/data/protein.h5ad --rna $$directory/data/rna.h5ad \
			--output $$directory/result && $(KERNEL_ATLAS) && \
		$(BIN)/python -m fedmatch.deploy.warm_up $$NUMBA_CACHE_DIR && rm -r $$directory

accuracy: setup
	@$(BIN)/python -m benchmarks.accuracy $(ARGS)

rolling-upgrade: setup
	@$(BIN)/python -m tests.archives.rolling_upgrade $(ARGS)

faults: setup
	@$(BIN)/python -m tests.faults $(ARGS)

# Needs micromamba.
portability: setup
	$(BIN)/python -m tests.portability $(ARGS)

# Pins new dependencies of pyproject.toml and keeps the existing pins; ARGS=--upgrade refreshes them all.
lock:
	$(BIN)/uv pip compile pyproject.toml --extra dev --universal --python-version 3.11 --fork-strategy fewest --no-annotate \
		--custom-compile-command 'make lock' --quiet --output-file requirements.txt $(ARGS)
