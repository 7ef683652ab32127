# `oasis` does not compute ground-up losses alone

**Found by.** An independent review of 0.3.0.

**How it shows.** An analysis with locations and no accounts is refused for lacking `fm_programme.csv`.

**Not a bug to fix.** The manual lists those tables as needed, and the refusal names the file. Running without them would be a feature.
