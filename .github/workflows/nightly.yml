# The checks that are too long for every commit, and those that the outside world can break.
name: Nightly

on:
  schedule:
    - cron: "17 2 * * *"
  workflow_dispatch:

permissions:
  contents: read

concurrency:
  group: nightly

jobs:
  make:
    name: make ${{ matrix.target }}
    runs-on: ubuntu-24.04
    timeout-minutes: 300
    strategy:
      fail-fast: false
      matrix:
        target: [sim, model, twin, drills, chaos, chaos-planted, fuzz, test-old-torch, test-ray, deny, image]
    env:
      CARGO_INCREMENTAL: "0"
      FUZZ_SECONDS: "600"
      CHAOS: --seed ${{ github.run_number }}
      TARGET_TO_MAKE: ${{ matrix.target }}
    steps:
      - uses: actions/checkout@v5
        with:
          persist-credentials: false
      - uses: ./.github/actions/prepare
      - run: make "$TARGET_TO_MAKE"
      - name: Keep what is needed to repeat a failure
        if: failure()
        uses: actions/upload-artifact@v6
        with:
          name: ${{ matrix.target }}
          path: |
            target/chaos
            target/evidence
            testing/fuzz/artifacts
          if-no-files-found: ignore
