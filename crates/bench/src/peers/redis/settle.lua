-- Settles a ride. A script cannot be undone, so it reads and checks before it writes.
--
-- KEYS: the id, the driver, the city's fees, each rider's wallet, and the promo if any.
-- The id's value is its outcome and, if that is a commit, its receipt.
-- Returns that value, and whether it was there already.

local fare, ways = tonumber(ARGV[1]), tonumber(ARGV[2])
local fee_percent, discount_max = tonumber(ARGV[3]), tonumber(ARGV[4])
local id, driver, fees, promo = KEYS[1], KEYS[2], KEYS[3], KEYS[4 + ways]

local values = redis.call('MGET', id, unpack(KEYS, 4))
if values[1] then
  return { values[1], 1 }
end

local budget = promo and tonumber(values[2 + ways]) or 0
local discount = math.min(budget, discount_max, fare)
local fee = math.floor(fare * fee_percent / 100)

local shares = {}
for place = 1, ways do
  shares[place] = math.floor((fare - discount) / ways) + (place == 1 and (fare - discount) % ways or 0)
  if tonumber(values[1 + place]) < shares[place] then
    redis.call('SET', id, 'short')
    return { 'short', 0 }
  end
end

local record = string.format(
  'committed %d %d %d %d %s %s %s', discount, fee, budget - discount, fare, driver, fees, promo or '-'
)
for place = 1, ways do
  redis.call('DECRBY', KEYS[3 + place], shares[place])
  record = string.format('%s %s %d', record, KEYS[3 + place], shares[place])
end
if discount > 0 then
  redis.call('DECRBY', promo, discount)
end
redis.call('INCRBY', driver, fare - fee)
redis.call('INCRBY', fees, fee)
redis.call('SET', id, record)
return { record, 0 }
