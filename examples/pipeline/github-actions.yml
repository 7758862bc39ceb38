# Releases a model to the fleet whenever a tag such as model-2027-03 is pushed.
# Copy this file to .github/workflows/ in the repository that trains your model, and `release` to its root.
name: Release a model

on:
  push:
    tags: ["model-*"]
  workflow_dispatch:

permissions:
  contents: read

# A track has one rollout at a time, and a second would take the place of the first.
concurrency:
  group: fleet
  cancel-in-progress: false

jobs:
  release:
    # The runner needs driftnet and jq, and must reach shore's API and the HSM.
    runs-on: [self-hosted, linux]
    environment: fleet
    timeout-minutes: 240
    steps:
      - uses: actions/checkout@v5

      - name: Train
        run: python3 train.py "$RUNNER_TEMP/model"

      - name: Publish, and wait for the rollout
        # Only this step sees the secrets. It fails if the model is recalled.
        env:
          DRIFTNET_SHORE: ${{ vars.DRIFTNET_SHORE }} # https://east.example.com:7476,https://west.example.com:7476
          DRIFTNET_TOKEN: ${{ secrets.DRIFTNET_TOKEN }} # from `driftnet token create github --role release`
          RELEASE_KEY: ${{ vars.RELEASE_KEY }} # pkcs11:token=fleet;object=release?module-path=/usr/lib/your-hsm.so
          DRIFTNET_PIN: ${{ secrets.DRIFTNET_PIN }}
        run: ./release "$RUNNER_TEMP/model" "$GITHUB_REF_NAME"
