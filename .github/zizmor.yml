# GitHub's own actions may be named by their tag. Anyone else's must be pinned to a commit.
rules:
  unpinned-uses:
    config:
      policies:
        actions/*: ref-pin
