"""Fleets of real daemons, and the faults that the tests of open bugs put them through."""
