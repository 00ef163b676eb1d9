# GitHub's own actions may be named by their tag. Anyone else's must be pinned to a commit.
rules:
  unpinned-uses:
    config:
      policies:
        actions/*: ref-pin
  # Every job checks out this repository first, so `./` names the same commit that `$/` would.
  self-repository:
    disable: true
