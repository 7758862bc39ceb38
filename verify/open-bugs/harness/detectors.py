"""Stand-ins for a boat's detector, as tables for its config."""

# Gives a steady score, and controls nothing.
STEADY = "[detector]\nhealth = 'echo 0.9'\nhealth_every = '1s'\n"

# Gives the score that is written in the model.
SCORED_BY_MODEL = """[detector]
activate = 'true'
stop = 'true'
health = 'read score < data/current/score && echo $score'
health_every = '1s'
"""

# Is asked for its score at the default pace.
UNHURRIED = "[detector]\nactivate = 'true'\nstop = 'true'\nhealth = 'echo 0.95'\n"
