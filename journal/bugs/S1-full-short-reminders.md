# S1: a liar fills a crowd's short reminders

**How it shows.** A captured or revoked boat says that it has installed one rolled-back version after another. In a fleet with 30 rollbacks, each boat that hears it then sends a full frame every 24 s.
From one boat's frames, a crowd of 900 would spend 27% of its air on gossip where it spent 3.6%, and under a cap of 0.2, 7.3% where it spent 1.8%. That comes on top of a release, so it can break the cap.
It is in proportion to the crowd, and ends soon after the liar stops.

**Cause.** [Short reminders](D2-a-rollback-put-off.md) are paced by the frame, whatever their length.

**Still open.** Pacing them by their bytes, or shortening them, would let the same liar put off the one rollback that a boat needs, which is worse. `naming_rolled_back_versions_draws_little_from_a_crowd_of_900` is expected to fail.
