# The promises at b16509cf
