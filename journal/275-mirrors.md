# 275. Mirrors
