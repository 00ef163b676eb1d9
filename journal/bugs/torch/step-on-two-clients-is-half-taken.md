# A step that raised had moved the tables of one of two clients

## How it showed

A model had tables on two clients, and a NaN in the second's gradient. `step()` raised, but the first's tables had taken the step. An outage of the second did the same.
Found by an independent tester of the clients.

## The cause

`Optimizer` pushed client by client, and a push cannot be taken back.

## The fix

`Optimizer` trains the tables of one client only, as it already did in a process group, and says to make one for each. No guide had offered more.
Checking all values first would have covered the NaN, but not the outage: two clients cannot agree to accept.

## What it cost

A script with such a model needs a second optimizer, or one client.

## The test

`test_tables_of_two_clients_need_an_optimizer_each` in `tests/pytorch/test_one_optimizer.py`.
