# Renewing certificates made a wrong key

## How it showed

With `ca.key` moved away as the guide says, `make-credentials` made a new one and failed. The guide's next line moved that over the only real one.

## The cause

The script made each missing file, whatever else was there.

## The fix

It stops before it writes anything if the authority's key is missing or is another's, or if its certificate is missing beside the nodes'. It replaces `node.pem` only with a finished one.

## The test

`test_a_renewal_needs_the_authoritys_own_key_and_changes_nothing_without_it` in `tests/operations/test_deployment.py`.
