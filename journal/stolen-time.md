# Stolen time
