# The earned stride
