# Finding loops
