# 280. Testing mirrors

## Left open

See [the known issues](../docs/known-issues.md#mirrors).
