"""A shore that takes the place of a lost one never works."""
