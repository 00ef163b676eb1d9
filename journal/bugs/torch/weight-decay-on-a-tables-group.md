# `weight_decay` on a table's own group was ignored

## How it showed

Setting it, or `maximize`, on every parameter group changed only the dense weights.

## The cause

The rows take only the rate from their group.

## The fix

`step()` raises if the group has a value that the table's rule does not.

## The test

`test_a_setting_on_a_tables_group_that_its_rule_lacks_raises` in `tests/pytorch/test_settings.py`.
