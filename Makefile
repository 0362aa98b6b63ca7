PREFIX ?= /usr/local
VERSION ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo unknown)
GOLANGCI_LINT := go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0

# Without gms_pure_go, the statement lists that test/enginetest takes from go-mysql-server need ICU through cgo.
MYSQL_TAGS := mysql,gms_pure_go
export CGO_ENABLED := 0
BUILD_FLAGS := -trimpath -ldflags "-s -w -X main.version=$(VERSION)"
ARCHIVE := transload-$(VERSION)-$(shell go env GOOS)-$(shell go env GOARCH)
# Tests on real processes start five nodes each, so their parallelism follows the core count.
TEST_PARALLELISM ?= $(shell echo $$(( ($$(getconf _NPROCESSORS_ONLN) + 7) / 8 )))
# EXTRA_TEST_FLAGS go to each `go test`, and REPRO_FLAGS to the scripts' runner.
TEST_FLAGS := -trimpath -timeout 60m -p $(TEST_PARALLELISM) -parallel $(TEST_PARALLELISM) $(EXTRA_TEST_FLAGS)

.PHONY: build install dist demo test test-race test-race-consensus test-race-other test-mysql test-mysql-faults test-mysql-migration test-mysql-other test-repro test-faults test-planted-sources compile-tests lint bench bench-full-size clean

build:
	go build $(BUILD_FLAGS) -o bin/transload ./cmd/transload

install: build
	install -d "$(DESTDIR)$(PREFIX)/bin"
	install -m 0755 bin/transload "$(DESTDIR)$(PREFIX)/bin/transload"

dist: build
	rm -rf dist/$(ARCHIVE)
	mkdir -p dist/$(ARCHIVE)
	cp -R bin/transload LICENSE README.md CHANGELOG.md docs deploy dist/$(ARCHIVE)/
	tar -C dist -czf dist/$(ARCHIVE).tar.gz $(ARCHIVE)
	rm -rf dist/$(ARCHIVE)

demo: build
	bin/transload demo

test:
	go test $(TEST_FLAGS) ./...

# The race detector needs cgo. By default it maps the shadow memory of each large allocation again. On a virtual machine, those
# page faults stall a process for longer than an election timeout. See journal/ci-cost.md. The longest packages start first.
test-race: test-race-consensus test-race-other
test-race-consensus: RACE_PACKAGES = ./internal/consensus
test-race-other: RACE_PACKAGES = ./internal/sql/schemachange ./internal/sql/engine $(shell go list ./internal/... | grep -v '/internal/consensus$$')
test-race-consensus test-race-other:
	CGO_ENABLED=1 GORACE=clear_shadow_mmap_threshold=1073741824 go test $(TEST_FLAGS) -race $(RACE_PACKAGES)

# Runs only the tests in files with the build tag "mysql".
MYSQL_TEST_FILES = $(shell grep -rlE '^//go:build.*mysql' --include='*_test.go' internal test)
test-mysql: test-mysql-faults test-mysql-migration test-mysql-other
test-mysql-faults: MYSQL_TEST_DIRECTORIES = test/faults/
# These tests take as long as all others together, and each uses about one core.
MIGRATION_PARALLELISM ?= $(shell echo $$(( 2 * $(TEST_PARALLELISM) )))
test-mysql-migration: MYSQL_TEST_DIRECTORIES = test/migration/
test-mysql-migration: TEST_FLAGS += -parallel $(MIGRATION_PARALLELISM)
# The longest package starts first.
test-mysql-other: MYSQL_TEST_DIRECTORIES = test/load/ $(filter-out test/faults/ test/migration/ test/load/,$(sort $(dir $(MYSQL_TEST_FILES))))
test-mysql-faults test-mysql-migration test-mysql-other:
	@test -x "$(MYSQL_PREFIX)/bin/mysqld" || { echo "MYSQL_PREFIX must contain bin/mysqld, got '$(MYSQL_PREFIX)'" >&2; exit 1; }
	@go test $(TEST_FLAGS) -tags $(MYSQL_TAGS) -run "^($$(grep -hoP '^func \KTest\w+' $(MYSQL_TEST_FILES) | paste -sd '|'))$$" \
		$(addprefix ./,$(MYSQL_TEST_DIRECTORIES))

# The scripts mostly wait, so up to one for each core runs while cores are idle. The test cache does not see changes of a script.
SCRIPT_PARALLELISM ?= $(shell echo $$(( 8 * $(TEST_PARALLELISM) )))
test-repro:
	go test $(TEST_FLAGS) -parallel $(SCRIPT_PARALLELISM) -count 1 -v -tags repro ./test/repro $(REPRO_FLAGS)

# Fills the build cache for the suites above.
compile-tests:
	go list -trimpath -export -test ./... >/dev/null
	go list -trimpath -export -test -tags $(MYSQL_TAGS) ./... >/dev/null
	CGO_ENABLED=1 go list -trimpath -export -test -race ./internal/... >/dev/null

# The long fault run, and the planted bugs that its checkers must catch.
SEEDS ?= 200
EXTENDED_SEEDS ?= 12
test-faults:
	go test $(TEST_FLAGS) -timeout 0 -v -tags plantedbugs,$(if $(MYSQL_PREFIX),mysql) ./test/faults -seeds $(SEEDS) -extended-seeds $(EXTENDED_SEEDS)

# The planted bugs that are specific to MariaDB and managed sources. They need one build.
test-planted-sources:
	go test $(TEST_FLAGS) -count 1 -tags plantedbugs,$(MYSQL_TAGS) -run '^TestPlantedBugsOfOtherSources$$' ./test/faults

lint:
	go vet -tags $(MYSQL_TAGS),failpoints,plantedbugs,repro ./...
	$(GOLANGCI_LINT) run
	pyflakes3 test
	shellcheck .ci/* bench/*.sh

bench: build
	go run -trimpath ./bench $(BENCH_FLAGS)

# The main job at the size of the brief. It needs about 90 GB on disks or tmpfs; see docs/reference/performance-scale.md.
bench-full-size:
	go build $(BUILD_FLAGS) -tags failpoints -o bin/transload-failpoints ./cmd/transload
	go build -trimpath -o bin/fullsize ./bench/fullsize
	bin/fullsize run $(BENCH_FLAGS)

clean:
	rm -rf bin dist
