# The promises at 1aa4a72
